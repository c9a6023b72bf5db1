wutong_add_layer(daemon LAYERS config etcd fuse monitor node real_runtime LIBRARIES systemd
  TEST_LAYERS sim_runtime)
