wutong_add_layer(fuse_linux LAYERS fuse host LIBRARIES fuse3 TEST_LAYERS sim_runtime)
