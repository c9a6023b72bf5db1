wutong_add_layer(sim_runtime LAYERS runtime)
