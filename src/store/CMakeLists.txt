wutong_add_layer(store LAYERS runtime)
