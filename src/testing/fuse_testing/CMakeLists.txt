wutong_add_layer(fuse_testing LAYERS fuse TEST_LAYERS sim TEST_SHARD_COUNT 4)
