find_package(PkgConfig REQUIRED)
pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET tomlplusplus)
wutong_add_layer(config LAYERS host LIBRARIES PkgConfig::tomlplusplus)
