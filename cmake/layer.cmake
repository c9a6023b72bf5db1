# wutong_add_layer(NAME [LAYERS layer...] [LIBRARIES library...] [TEST_LAYERS layer...]
#                  [TEST_SHARD_COUNT count])
#
# Builds the current directory as the library wutong_NAME, and its *_test.cc files as the program
# tests/NAME_test. main.cc is left to the caller. Each layer has a private include root that holds
# only a link to its own directory, so including a header of an undeclared layer does not compile.
function(wutong_add_layer name)
  cmake_parse_arguments(PARSE_ARGV 1 layer "" "TEST_SHARD_COUNT" "LAYERS;LIBRARIES;TEST_LAYERS")
  list(TRANSFORM layer_LAYERS PREPEND wutong_)
  list(TRANSFORM layer_TEST_LAYERS PREPEND wutong_)

  set(include_root ${PROJECT_BINARY_DIR}/layers/${name})
  file(MAKE_DIRECTORY ${include_root})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_root}/${name} SYMBOLIC)

  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  set(test_sources ${sources})
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cc$")

  add_library(wutong_${name} STATIC ${sources})
  set_target_properties(wutong_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(wutong_${name} PUBLIC ${include_root})
  target_link_libraries(wutong_${name} PUBLIC ${layer_LAYERS} ${layer_LIBRARIES})

  if(test_sources)
    add_executable(${name}_test ${test_sources})
    set_target_properties(${name}_test PROPERTIES
      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
    target_link_libraries(${name}_test PRIVATE
      wutong_${name} ${layer_TEST_LAYERS} GTest::gmock GTest::gtest_main)
    if(layer_TEST_SHARD_COUNT)
      math(EXPR last_index "${layer_TEST_SHARD_COUNT} - 1")
      foreach(index RANGE ${last_index})
        add_test(NAME ${name}_${index} COMMAND ${name}_test
          --gtest_output=xml:${PROJECT_BINARY_DIR}/test-reports/ctest/${name}_${index}.xml)
        set_tests_properties(${name}_${index} PROPERTIES
          ENVIRONMENT "GTEST_TOTAL_SHARDS=${layer_TEST_SHARD_COUNT};GTEST_SHARD_INDEX=${index}")
      endforeach()
    else()
      add_test(NAME ${name} COMMAND ${name}_test)
    endif()
  endif()
endfunction()
