wutong_add_layer(fuse LAYERS fs fuse_linux LIBRARIES xxhash TEST_LAYERS fuse_testing sim_runtime)
