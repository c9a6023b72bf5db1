wutong_add_layer(monitor LAYERS config fuse node real_runtime)

# The web page's files become string literals.
foreach(name index.html page.css page.js)
  string(MAKE_C_IDENTIFIER ${name} variable)
  file(READ web/${name} ${variable})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS web/${name})
endforeach()
configure_file(web_assets.cc.in web_assets.cc @ONLY)
target_sources(wutong_monitor PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/web_assets.cc)
