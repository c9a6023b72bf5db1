wutong_add_layer(cluster LAYERS rpc LIBRARIES zstd)
