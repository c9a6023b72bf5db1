wutong_add_layer(node LAYERS fsck usage)
