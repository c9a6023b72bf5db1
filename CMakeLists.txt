cmake_minimum_required(VERSION 3.25)
project(wutong VERSION 0.3.1 LANGUAGES CXX)

option(WUTONG_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)
option(WUTONG_SANITIZE_THREADS "Build with ThreadSanitizer" OFF)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -gline-tables-only -gdwarf-4 -fno-omit-frame-pointer -DNDEBUG")
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
# Compression shrinks each of the 30 programs to a third.
add_link_options(-fuse-ld=lld-19 -Wl,--compress-debug-sections=zlib)
if(WUTONG_SANITIZE)
  add_compile_options(-O1 -fsanitize=address,undefined,fuzzer-no-link -fno-sanitize-recover=undefined)
  add_link_options(-fsanitize=address,undefined)
elseif(WUTONG_SANITIZE_THREADS)
  add_compile_options(-O1 -fsanitize=thread)
  add_link_options(-fsanitize=thread)
endif()

find_package(GTest REQUIRED)
find_package(Threads REQUIRED)
enable_testing()
include(cmake/layer.cmake)

file(GLOB layer_lists CONFIGURE_DEPENDS src/*/*/CMakeLists.txt)
foreach(layer_list IN LISTS layer_lists)
  cmake_path(GET layer_list PARENT_PATH layer_directory)
  add_subdirectory(${layer_directory})
endforeach()

# The program, and the tests of the layers that start threads.
add_custom_target(threaded_programs)
add_dependencies(threaded_programs wutong daemon_test etcd_test real_runtime_test)

include(cmake/install.cmake)
