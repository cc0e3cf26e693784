add_bpf(backstop.bpf.c)
add_library(nearwire_backstop STATIC backstop.cpp)
target_link_libraries(nearwire_backstop PUBLIC nearwire_base PRIVATE backstop_bpf)
target_link_libraries(nearwire_parts INTERFACE nearwire_backstop)
