wutong_add_layer(fsck LAYERS fs)
