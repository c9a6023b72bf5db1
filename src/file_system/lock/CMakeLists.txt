wutong_add_layer(lock LAYERS block TEST_LAYERS cluster_testing lock_testing)
