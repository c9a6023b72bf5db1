find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
wutong_add_layer(base LIBRARIES fmt::fmt spdlog::spdlog isal Threads::Threads)
set_source_files_properties(release.cc PROPERTIES COMPILE_DEFINITIONS WUTONG_VERSION="${PROJECT_VERSION}")
