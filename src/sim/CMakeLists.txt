wutong_add_layer(sim LAYERS node fsck sim_runtime cluster_testing)
