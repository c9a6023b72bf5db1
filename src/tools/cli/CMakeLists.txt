find_package(CLI11 REQUIRED)
wutong_add_layer(cli LAYERS bench daemon LIBRARIES CLI11::CLI11)

add_executable(wutong main.cc)
set_target_properties(wutong PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_compile_definitions(wutong PRIVATE WUTONG_VERSION="${PROJECT_VERSION}")
target_link_libraries(wutong PRIVATE wutong_cli)

add_executable(wutong_without_rule main.cc ${PROJECT_SOURCE_DIR}/tests/remove_rule.cc)
set_target_properties(wutong_without_rule PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_compile_definitions(wutong_without_rule PRIVATE WUTONG_VERSION="${PROJECT_VERSION}")
target_link_libraries(wutong_without_rule PRIVATE wutong_cli)
