find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
wutong_add_layer(etcd LAYERS cluster host tls
  LIBRARIES PkgConfig::httplib OpenSSL::SSL nlohmann_json::nlohmann_json)
