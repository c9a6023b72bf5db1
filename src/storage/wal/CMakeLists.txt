wutong_add_layer(wal LAYERS block TEST_LAYERS wal_testing TEST_SHARD_COUNT 16)
