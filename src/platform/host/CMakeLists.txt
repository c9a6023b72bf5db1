find_package(absl REQUIRED)
find_package(OpenSSL REQUIRED)
wutong_add_layer(host LAYERS real_runtime LIBRARIES absl::strings OpenSSL::Crypto)
