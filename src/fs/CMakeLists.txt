wutong_add_layer(fs LAYERS file_lock lock wal LIBRARIES xxhash)
