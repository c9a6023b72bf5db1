find_package(OpenSSL REQUIRED)
wutong_add_layer(tls LAYERS runtime LIBRARIES OpenSSL::SSL)
