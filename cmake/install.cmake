# What `cmake --install` and the Debian package contain.
include(GNUInstallDirs)
set(packaging ${PROJECT_SOURCE_DIR}/packaging)

install(TARGETS wutong)
install(PROGRAMS ${packaging}/mount.wutong ${packaging}/wutong-exclude-from-updatedb TYPE SBIN)
install(FILES ${packaging}/wutong.service ${packaging}/wutong-mount-point.service
  ${packaging}/wutong-sleep.service ${packaging}/wutong.slice DESTINATION lib/systemd/system)
install(PROGRAMS ${packaging}/wutong-generator DESTINATION lib/systemd/system-generators)
install(FILES ${packaging}/completion.bash RENAME wutong
  DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(DIRECTORY ${packaging}/gateways ${packaging}/monitoring
  DESTINATION ${CMAKE_INSTALL_DATADIR}/wutong)
install(DIRECTORY docs/ TYPE DOC)
install(FILES CHANGELOG.md TYPE DOC)

set(man_page ${PROJECT_BINARY_DIR}/wutong.8.gz)
install(CODE "execute_process(
  COMMAND \"${packaging}/generate-man-page.sh\" \"$<TARGET_FILE:wutong>\" COMMAND gzip -9n
  OUTPUT_FILE \"${man_page}\" COMMAND_ERROR_IS_FATAL ANY)")
install(FILES ${man_page} DESTINATION ${CMAKE_INSTALL_MANDIR}/man8)
install(FILES ${man_page} DESTINATION ${CMAKE_INSTALL_MANDIR}/man8 RENAME mount.wutong.8.gz)

# Only the package writes outside the prefix.
install(FILES ${packaging}/wutong.logrotate DESTINATION /etc/logrotate.d RENAME wutong
  COMPONENT system EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_ALL Unspecified system)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Wutong project <root@localhost>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "shared-disk cluster file system")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "Wutong pools the disks of many machines into one file system.
A closed file is durable on two machines, and visible on all at once.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# src/control/etcd/etcd_version.cc has the reasons for these versions.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "etcd-server (>= 3.4.21), etcd-server (<< 3.7), fuse3")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "bash-completion, logrotate, prometheus")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${packaging}/debian/*)
include(CPack)
