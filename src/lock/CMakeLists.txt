wutong_add_layer(lock LAYERS block TEST_LAYERS lock_testing)
