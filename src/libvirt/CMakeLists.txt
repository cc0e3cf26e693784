# The static library, and virsh in place of libvirt's own, so that no other command has more to load.
find_library(PUGIXML libpugixml.a REQUIRED)

add_library(nearwire_libvirt STATIC commands.cpp domain.cpp hook.cpp host.cpp programs.cpp)
target_link_libraries(nearwire_libvirt PUBLIC nearwire_control PRIVATE nearwire_agent ${PUGIXML})
target_link_libraries(nearwire_parts INTERFACE nearwire_libvirt)

configure_file(libvirt-hook ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/libvirt-hook COPYONLY)
install(PROGRAMS libvirt-hook DESTINATION lib/nearwire)
install(FILES /usr/share/doc/libpugixml-dev/copyright DESTINATION share/doc/nearwire
  RENAME copyright.libpugixml-dev OPTIONAL)
