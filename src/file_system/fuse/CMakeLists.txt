wutong_add_layer(fuse LAYERS fs LIBRARIES xxhash TEST_LAYERS fuse_testing sim_runtime)
