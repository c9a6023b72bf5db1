find_package(OpenSSL REQUIRED)
wutong_add_layer(real_runtime LAYERS runtime LIBRARIES uring OpenSSL::SSL TEST_LAYERS rpc)
target_link_libraries(real_runtime_test PRIVATE seccomp)

add_executable(runtime_benchmark benchmark/main.cc)
set_target_properties(runtime_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(runtime_benchmark PRIVATE wutong_real_runtime wutong_rpc)
