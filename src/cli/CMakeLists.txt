find_package(CLI11 REQUIRED)
wutong_add_layer(cli LAYERS bench daemon LIBRARIES CLI11::CLI11)

add_executable(wutong main.cc)
set_target_properties(wutong PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_compile_definitions(wutong PRIVATE WUTONG_VERSION="${PROJECT_VERSION}")
target_link_libraries(wutong PRIVATE wutong_cli)
