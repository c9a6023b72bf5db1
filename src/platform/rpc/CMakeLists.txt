wutong_add_layer(rpc LAYERS runtime TEST_LAYERS sim_runtime)
