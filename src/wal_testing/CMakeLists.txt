wutong_add_layer(wal_testing LAYERS wal cluster_testing)
