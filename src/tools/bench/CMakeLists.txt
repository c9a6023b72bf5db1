wutong_add_layer(bench LAYERS base LIBRARIES Threads::Threads)
