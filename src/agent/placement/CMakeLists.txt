file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(nearwire_placement STATIC ${sources})
# Asio's allocator must be the same in every file of the agent.
target_link_libraries(nearwire_placement PUBLIC nearwire_base nearwire_fleet)
