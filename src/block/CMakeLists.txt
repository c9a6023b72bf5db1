wutong_add_layer(block LAYERS cluster store)
