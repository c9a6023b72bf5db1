wutong_add_layer(fs LAYERS cache file_lock lock wal LIBRARIES xxhash)
