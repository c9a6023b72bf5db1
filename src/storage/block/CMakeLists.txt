wutong_add_layer(block LAYERS cluster store TEST_LAYERS block_testing)
