include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

install(TARGETS lanternhall)
install(TARGETS lanternhall_api EXPORT lanternhall INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/lanternhall TYPE INCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/examples TYPE DOC)
# Whatever `make page` has built.
install(DIRECTORY ${PROJECT_SOURCE_DIR}/build-wasm/page DESTINATION share/lanternhall OPTIONAL)
install(DIRECTORY samples DESTINATION share/lanternhall USE_SOURCE_PERMISSIONS)
install(FILES turnserver.conf DESTINATION share/lanternhall/samples)
install(FILES lanternhall-rendezvous.service DESTINATION lib/systemd/system)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME lanternhall.conf)

set(cmake_folder ${CMAKE_INSTALL_LIBDIR}/cmake/lanternhall)
install(EXPORT lanternhall NAMESPACE lanternhall:: FILE lanternhallConfig.cmake
        DESTINATION ${cmake_folder})
write_basic_package_version_file(lanternhallConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/lanternhallConfigVersion.cmake DESTINATION ${cmake_folder})

# Relative to the file itself, so that it holds under any prefix.
file(RELATIVE_PATH headers_from_pc ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(lanternhall.pc.in lanternhall.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/lanternhall.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Lanternhall project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Group calls with no media server")
set(CPACK_PACKAGE_DESCRIPTION "The lanternhall program, and its library for C and C++.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_NAME lanternhall)
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_CONTROL_EXTRA triggers postinst prerm)
list(TRANSFORM CPACK_DEBIAN_UNSPECIFIED_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)

# Its page is in the other package.
if(TARGET lanternhall-meet)
  set_target_properties(lanternhall-meet PROPERTIES INSTALL_RPATH $ORIGIN/../${CMAKE_INSTALL_LIBDIR})
  install(TARGETS lanternhall-meet COMPONENT meet)
  set(CPACK_DEBIAN_MEET_DESCRIPTION "lanternhall-meet, which shows a call in the browser.")
  set(CPACK_DEBIAN_MEET_PACKAGE_DEPENDS "lanternhall (= ${PROJECT_VERSION})")
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS_PRIVATE_DIRS ${PROJECT_BINARY_DIR}/src/api)
endif()
include(CPack)
