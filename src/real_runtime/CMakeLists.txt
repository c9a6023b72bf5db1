find_package(OpenSSL REQUIRED)
wutong_add_layer(real_runtime LAYERS runtime LIBRARIES uring OpenSSL::SSL TEST_LAYERS rpc)
