wutong_add_layer(fuse LAYERS fs)
