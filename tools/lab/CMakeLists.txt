pkg_check_modules(lab_libraries REQUIRED IMPORTED_TARGET libnl-route-3.0 libnftables)

add_library(nearwire_lab STATIC
  agents.cpp build.cpp cgroup.cpp daemon.cpp faults.cpp lab.cpp lifecycle.cpp limits.cpp links.cpp migration.cpp network.cpp
  plan.cpp process.cpp verify.cpp)
target_link_libraries(nearwire_lab PUBLIC nearwire_control PRIVATE PkgConfig::lab_libraries)
target_link_libraries(nearwire_lab_parts INTERFACE nearwire_lab)

add_executable(lab-hypervisor
  hypervisor/batch.S hypervisor/checkpoint.cpp hypervisor/copy.cpp hypervisor/main.cpp hypervisor/move.cpp
  hypervisor/parting.cpp hypervisor/remap.cpp hypervisor/tracer.cpp)
target_link_libraries(lab-hypervisor PRIVATE nearwire_lab)
set_target_properties(lab-hypervisor PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
install(TARGETS lab-hypervisor DESTINATION lib/nearwire)
# Whatever is built with the lab needs its hypervisor at run time.
add_dependencies(nearwire_lab_parts lab-hypervisor)

add_library(lab-clock MODULE stepped_clock.cpp)
set_target_properties(lab-clock PROPERTIES PREFIX "")
target_compile_options(lab-clock PRIVATE -fno-sanitize=all)
target_link_options(lab-clock PRIVATE -fno-sanitize=all)
install(TARGETS lab-clock DESTINATION lib/nearwire)
add_dependencies(nearwire_lab_parts lab-clock)
