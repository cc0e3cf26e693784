# What an installation has besides programs, and the Debian package: `cpack` in the build folder.

set(manual ${CMAKE_CURRENT_BINARY_DIR}/nearwire.8)
add_custom_command(OUTPUT ${manual}
  COMMAND nearwire describe manual > ${manual}.commands
  COMMAND ${CMAKE_COMMAND} -E cat nearwire.8.head ${manual}.commands nearwire.8.tail > ${manual}
  DEPENDS nearwire nearwire.8.head nearwire.8.tail
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})

set(configuration ${PROJECT_SOURCE_DIR}/src/agent/agent.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${configuration})
file(READ ${configuration} CONFIGURATION)
configure_file(nearwire-agent.toml.5.in nearwire-agent.toml.5 @ONLY)
configure_file(nearwire-cni.8 nearwire-cni.8 COPYONLY)

foreach(page nearwire.8 nearwire-cni.8 nearwire-agent.toml.5)
  set(text ${CMAKE_CURRENT_BINARY_DIR}/${page})
  add_custom_command(OUTPUT ${text}.gz COMMAND gzip -9nfk ${text} DEPENDS ${text})
  list(APPEND pages ${text}.gz)
  string(REGEX MATCH [0-9]$ section ${page})
  install(FILES ${text}.gz DESTINATION share/man/man${section})
endforeach()
add_custom_target(manual_pages ALL DEPENDS ${pages})

set(changelog ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz)
string(TIMESTAMP BUILD_DATE "%a, %d %b %Y 00:00:00 +0000" UTC)
configure_file(changelog.in changelog @ONLY)
add_custom_command(OUTPUT ${changelog} COMMAND gzip -9nfk changelog DEPENDS ${CMAKE_CURRENT_BINARY_DIR}/changelog)
add_custom_target(debian_changelog ALL DEPENDS ${changelog})
install(FILES copyright ${changelog} ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION share/doc/nearwire)
foreach(library libasio-dev libcli11-dev nlohmann-json3-dev)
  install(FILES /usr/share/doc/${library}/copyright DESTINATION share/doc/nearwire RENAME copyright.${library} OPTIONAL)
endforeach()
install(FILES lintian-overrides DESTINATION share/lintian/overrides RENAME nearwire)

install(FILES nearwire.service DESTINATION lib/systemd/system)
install(FILES completion.bash DESTINATION share/bash-completion/completions RENAME nearwire)
install(FILES completion.zsh DESTINATION share/zsh/vendor-completions RENAME _nearwire)
install(FILES ${configuration} DESTINATION share/nearwire)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION share/doc/nearwire OPTIONAL)
# Only a system-wide installation writes to /etc, and never over an operator's file.
install(CODE "
  if(CMAKE_INSTALL_PREFIX MATCHES \"^/usr(/local)?/?$\" AND NOT EXISTS \"\$ENV{DESTDIR}/etc/nearwire/agent.toml\")
    file(INSTALL \"${configuration}\" DESTINATION /etc/nearwire)
  endif()")

set(CPACK_GENERATOR DEB)
set(CPACK_SET_DESTDIR ON)
set(CPACK_INSTALL_PREFIX /usr)
set(CPACK_STRIP_FILES ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
  OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_PACKAGE_CONTACT
  "Nearwire maintainers <maintainers@users.noreply.co-resident-vm-shared-memory-socket-fast.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "shared-memory fast path for TCP between co-resident VMs")
set(CPACK_PACKAGE_DESCRIPTION "Nearwire carries the TCP connections of unmodified programs through shared
memory while their VMs are on one host, and moves them back to the network
when a VM migrates. A VM is a network namespace.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "init-system-helpers (>= 1.61)")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS redis-server)  # for `nearwire demo`
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "bash-completion, containernetworking-plugins")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
