wutong_add_layer(store LAYERS runtime LIBRARIES rocksdb xxhash TEST_LAYERS sim_runtime)
