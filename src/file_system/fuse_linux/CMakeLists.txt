wutong_add_layer(fuse_linux LAYERS fuse host LIBRARIES fuse3)
