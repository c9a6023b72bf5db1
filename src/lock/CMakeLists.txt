wutong_add_layer(lock LAYERS block)
