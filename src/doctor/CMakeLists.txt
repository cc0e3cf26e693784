add_library(nearwire_doctor STATIC doctor.cpp pings.cpp probes.cpp real_vms.cpp reconnecting.cpp rerouting.cpp
  restarts.cpp)
target_link_libraries(nearwire_doctor PUBLIC nearwire_control
  PRIVATE nearwire_advice nearwire_agent nearwire_assess nearwire_backstop nearwire_front_common nearwire_libvirt)
target_link_libraries(nearwire_parts INTERFACE nearwire_doctor)
