find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
wutong_add_layer(base LIBRARIES fmt::fmt spdlog::spdlog isal Threads::Threads)
