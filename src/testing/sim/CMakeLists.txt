find_package(CLI11 REQUIRED)
wutong_add_layer(sim LAYERS node fsck block_testing TEST_SHARD_COUNT 24)

add_executable(wutong_simulate main.cc)
set_target_properties(wutong_simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(wutong_simulate PRIVATE wutong_sim CLI11::CLI11)

add_executable(wutong_simulate_cold_read cold_read/main.cc)
set_target_properties(wutong_simulate_cold_read PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(wutong_simulate_cold_read PRIVATE wutong_sim CLI11::CLI11)

add_executable(wutong_simulate_farm farm/main.cc)
set_target_properties(wutong_simulate_farm PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(wutong_simulate_farm PRIVATE wutong_sim CLI11::CLI11)

add_executable(wutong_simulate_link_failure link_failure/main.cc)
set_target_properties(wutong_simulate_link_failure PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(wutong_simulate_link_failure PRIVATE wutong_sim CLI11::CLI11)
