wutong_add_layer(daemon LAYERS config etcd fuse node real_runtime)
