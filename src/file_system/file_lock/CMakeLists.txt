wutong_add_layer(file_lock LAYERS cluster)
