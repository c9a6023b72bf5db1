wutong_add_layer(daemon LAYERS config etcd fuse monitor node real_runtime LIBRARIES jemalloc systemd
  TEST_LAYERS sim_runtime)
