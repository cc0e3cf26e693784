pkg_check_modules(NETLINK REQUIRED IMPORTED_TARGET GLOBAL libmnl libnftnl)

add_bpf(references.bpf.c)
add_bpf(sequences.bpf.c)
add_bpf(tickets.bpf.c)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(nearwire_sockets STATIC ${sources})
target_link_libraries(nearwire_sockets PUBLIC nearwire_base PkgConfig::NETLINK
  PRIVATE references_bpf sequences_bpf tickets_bpf)
