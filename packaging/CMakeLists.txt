# What an installation has besides programs, and the two Debian packages: `cpack` in the build folder.

# A command's manual page is its head, the list of commands that the program itself prints, and its tail.
foreach(program nearwire nearwire-lab)
  set(manual ${CMAKE_CURRENT_BINARY_DIR}/${program}.8)
  add_custom_command(OUTPUT ${manual}
    COMMAND ${program} describe manual > ${manual}.commands
    COMMAND ${CMAKE_COMMAND} -E cat ${program}.8.head ${manual}.commands ${program}.8.tail > ${manual}
    DEPENDS ${program} ${program}.8.head ${program}.8.tail
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
endforeach()

set(configuration ${PROJECT_SOURCE_DIR}/src/agent/agent.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${configuration})
file(READ ${configuration} CONFIGURATION)
configure_file(nearwire-agent.toml.5.in nearwire-agent.toml.5 @ONLY)
set(container_pages nearwire-cni.8 nearwire-crun.8 nearwire-runc.8)
foreach(page IN LISTS container_pages)
  configure_file(${page} ${page} COPYONLY)
endforeach()

set(changelog ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz)
string(TIMESTAMP BUILD_DATE "%a, %d %b %Y 00:00:00 +0000" UTC)
configure_file(changelog.in changelog @ONLY)
add_custom_command(OUTPUT ${changelog} COMMAND gzip -9nfk changelog DEPENDS ${CMAKE_CURRENT_BINARY_DIR}/changelog)
add_custom_target(debian_changelog ALL DEPENDS ${changelog})

# Installs what Debian wants of every package, and the given manual pages.
function(document package component)
  set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME ${component})
  foreach(page IN LISTS ARGN)
    set(text ${CMAKE_CURRENT_BINARY_DIR}/${page})
    add_custom_command(OUTPUT ${text}.gz COMMAND gzip -9nfk ${text} DEPENDS ${text})
    list(APPEND pages ${text}.gz)
    string(REGEX MATCH [0-9]$ section ${page})
    install(FILES ${text}.gz DESTINATION share/man/man${section})
  endforeach()
  add_custom_target(${package}_manual ALL DEPENDS ${pages})
  install(FILES copyright ${changelog} DESTINATION share/doc/${package})
  foreach(library libasio-dev libcli11-dev nlohmann-json3-dev)
    install(FILES /usr/share/doc/${library}/copyright DESTINATION share/doc/${package} RENAME copyright.${library} OPTIONAL)
  endforeach()
  install(FILES ${package}.lintian-overrides DESTINATION share/lintian/overrides RENAME ${package})
endfunction()
document(nearwire product nearwire.8 ${container_pages} nearwire-agent.toml.5)
document(nearwire-lab lab nearwire-lab.8)

install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION share/doc/nearwire)
install(PROGRAMS retire-library DESTINATION share/nearwire)
install(FILES nearwire.service nearwire-inside.service DESTINATION lib/systemd/system)
install(FILES nearwire-guest.cfg DESTINATION share/nearwire)
# The drop-in for services names the prefix, which is known only when installing.
install(CODE "configure_file(\"${CMAKE_CURRENT_SOURCE_DIR}/nearwire.conf.in\" \"${CMAKE_CURRENT_BINARY_DIR}/nearwire.conf\" @ONLY)")
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/nearwire.conf DESTINATION share/nearwire)
install(FILES completion.bash DESTINATION share/bash-completion/completions RENAME nearwire)
install(FILES completion.zsh DESTINATION share/zsh/vendor-completions RENAME _nearwire)
install(FILES ${configuration} DESTINATION share/nearwire)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION share/doc/nearwire OPTIONAL)
install(CODE "
  execute_process(COMMAND \"${CMAKE_CURRENT_SOURCE_DIR}/put-in-place\" \"\${stage}\" \"\${real_destdir}\" COMMAND_ERROR_IS_FATAL ANY)
  set(ENV{DESTDIR} \"\${real_destdir}\")" ALL_COMPONENTS)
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
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)

set(CPACK_DEBIAN_PRODUCT_PACKAGE_NAME nearwire)
set(CPACK_DEBIAN_PRODUCT_DESCRIPTION "Nearwire carries the TCP connections of unmodified programs through shared
memory while their VMs are on one host, and moves them back to the network
when a VM migrates. A VM is a network namespace.")
set(CPACK_DEBIAN_PRODUCT_PACKAGE_DEPENDS "init-system-helpers (>= 1.61)")
set(CPACK_DEBIAN_PRODUCT_PACKAGE_SUGGESTS "bash-completion, containernetworking-plugins, nearwire-lab")
file(GLOB CPACK_DEBIAN_PRODUCT_PACKAGE_CONTROL_EXTRA CONFIGURE_DEPENDS debian/*)
set(CPACK_DEBIAN_PRODUCT_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_LAB_PACKAGE_NAME nearwire-lab)
set(CPACK_DEBIAN_LAB_PACKAGE_SOURCE nearwire)
set(CPACK_DEBIAN_LAB_DESCRIPTION "This package adds the commands that try, test and measure Nearwire on one
machine: nearwire lab, nearwire bench and nearwire demo.")
set(CPACK_DEBIAN_LAB_PACKAGE_DEPENDS "nearwire (= ${PROJECT_VERSION})")
set(CPACK_DEBIAN_LAB_PACKAGE_RECOMMENDS redis-server)  # for `nearwire demo`
include(CPack)
