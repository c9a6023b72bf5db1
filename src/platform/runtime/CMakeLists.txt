find_package(OpenSSL REQUIRED)
wutong_add_layer(runtime LAYERS base LIBRARIES OpenSSL::Crypto TEST_LAYERS sim_runtime)
