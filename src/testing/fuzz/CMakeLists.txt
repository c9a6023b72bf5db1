wutong_add_layer(fuzz LAYERS config monitor security sim)

# The target exists in every build, so that main.cc is linted.
add_executable(wutong_fuzzer EXCLUDE_FROM_ALL main.cc)
set_target_properties(wutong_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(wutong_fuzzer PRIVATE wutong_fuzz)
target_link_options(wutong_fuzzer PRIVATE -fsanitize=fuzzer)
