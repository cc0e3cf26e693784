pkg_check_modules(NETLINK REQUIRED IMPORTED_TARGET GLOBAL libmnl libnftnl)

add_library(nearwire_sockets STATIC
  conntrack.cpp diag.cpp flow.cpp guard.cpp hand_back.cpp hand_back_service.cpp image.cpp netlink.cpp
  note.cpp repair.cpp segment.cpp)
target_link_libraries(nearwire_sockets PUBLIC nearwire_base PkgConfig::NETLINK)
