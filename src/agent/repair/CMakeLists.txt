file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(nearwire_repair STATIC ${sources})
target_link_libraries(nearwire_repair PUBLIC nearwire_sockets)
