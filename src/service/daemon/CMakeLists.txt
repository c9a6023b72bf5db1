wutong_add_layer(daemon LAYERS config etcd fuse_linux monitor node real_runtime security
  LIBRARIES systemd TEST_LAYERS sim_runtime)
if(NOT WUTONG_SANITIZE AND NOT WUTONG_SANITIZE_THREADS)
  target_link_libraries(wutong_daemon PUBLIC jemalloc)
endif()
