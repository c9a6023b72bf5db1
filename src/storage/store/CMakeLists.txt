wutong_add_layer(store LAYERS runtime LIBRARIES rocksdb xxhash TEST_LAYERS sim_runtime real_runtime)

add_executable(store_benchmark main.cc)
target_link_libraries(store_benchmark PRIVATE wutong_store wutong_real_runtime)
