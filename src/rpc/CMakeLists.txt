wutong_add_layer(rpc LAYERS runtime)
