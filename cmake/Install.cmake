# `cmake --install` with find_package(flatlog), and `cpack` for a Debian package of the same files.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

get_directory_property(library_targets BUILDSYSTEM_TARGETS)
list(FILTER library_targets INCLUDE REGEX "^flatlog_")
list(REMOVE_ITEM library_targets flatlog_bench flatlog_cli)
install(TARGETS flatlog ${library_targets} EXPORT flatlogTargets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/flatlog TYPE INCLUDE)
install(DIRECTORY docs/ examples TYPE DOC)
install(FILES LICENSE TYPE DOC)
install(DIRECTORY workloads packaging/prometheus DESTINATION ${CMAKE_INSTALL_DATADIR}/flatlog PATTERN *_test.yml EXCLUDE)
install(FILES packaging/systemd/flatlog@.service packaging/systemd/flatlog-archive.service DESTINATION lib/systemd/system)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/flatlog)
write_basic_package_version_file(flatlogConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(EXPORT flatlogTargets NAMESPACE flatlog:: DESTINATION ${package_directory})
install(FILES cmake/flatlogConfig.cmake cmake/Dependencies.cmake ${PROJECT_BINARY_DIR}/flatlogConfigVersion.cmake
        DESTINATION ${package_directory})

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The flatlog project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Replicated command log with flat tail latency")
set(CPACK_PACKAGE_DESCRIPTION "The flatlog executable, its systemd units, and the C++ headers and static libraries.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS
    "libfmt-dev, libmicrohttpd-dev, libssl-dev, libtomlplusplus-dev, liburing-dev, nlohmann-json3-dev, pkgconf")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/debian/postinst
                                       ${PROJECT_SOURCE_DIR}/packaging/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
