find_package(absl REQUIRED)
find_package(OpenSSL REQUIRED)
wutong_add_layer(host LAYERS base LIBRARIES absl::strings OpenSSL::Crypto)
