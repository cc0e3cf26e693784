pkg_check_modules(MNL REQUIRED IMPORTED_TARGET GLOBAL libmnl)

add_library(nearwire_sockets STATIC diag.cpp flow.cpp netlink.cpp)
target_link_libraries(nearwire_sockets PUBLIC PkgConfig::MNL)
