find_package(CLI11 REQUIRED)
wutong_add_layer(cli LAYERS bench daemon LIBRARIES CLI11::CLI11)

add_executable(wutong main.cc)
set_target_properties(wutong PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(wutong PRIVATE wutong_cli)

# Builds the program with one more source file, from tests/, that changes its behaviour.
function(wutong_add_test_variant name source)
  add_executable(${name} main.cc ${PROJECT_SOURCE_DIR}/tests/${source})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(${name} PRIVATE wutong_cli)
endfunction()
wutong_add_test_variant(wutong_without_rule remove_rule.cc)
wutong_add_test_variant(wutong_next_release next_release.cc)
