wutong_add_layer(lock_testing LAYERS lock sim_runtime)
