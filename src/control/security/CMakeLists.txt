wutong_add_layer(security LAYERS cluster host tls TEST_LAYERS sim_runtime)
