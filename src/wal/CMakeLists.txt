wutong_add_layer(wal LAYERS block)
