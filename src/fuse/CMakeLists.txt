wutong_add_layer(fuse LAYERS fs real_runtime LIBRARIES fuse3 TEST_LAYERS sim_runtime)
