wutong_add_layer(wal_testing LAYERS wal block_testing)
