wutong_add_layer(usage LAYERS fs)
