wutong_add_layer(block LAYERS cluster store TEST_LAYERS block_testing TEST_SHARD_COUNT 4)
