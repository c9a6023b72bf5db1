wutong_add_layer(runtime LAYERS base)
