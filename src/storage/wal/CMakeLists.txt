wutong_add_layer(wal LAYERS block TEST_LAYERS wal_testing)
