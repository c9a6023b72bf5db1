wutong_add_layer(cache LAYERS block TEST_LAYERS block_testing)
