wutong_add_layer(fs LAYERS lock wal LIBRARIES xxhash)
