pkg_check_modules(NETLINK REQUIRED IMPORTED_TARGET GLOBAL libmnl libnftnl)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(nearwire_sockets STATIC ${sources})
target_link_libraries(nearwire_sockets PUBLIC nearwire_base PkgConfig::NETLINK)
