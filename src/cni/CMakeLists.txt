# It is static, since it outlasts the package and its libraries.
add_executable(nearwire-cni main.cpp reload.cpp)
target_link_libraries(nearwire-cni PRIVATE nearwire_static_client)
# A runtime looks a plugin up by its type.
set_target_properties(nearwire-cni PROPERTIES
  OUTPUT_NAME nearwire RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib/cni)
install(TARGETS nearwire-cni DESTINATION lib/cni)
