# It is static, so that a Kubernetes node of any distribution can be given a copy.
add_executable(nearwire-runc arguments.cpp builds.cpp bundle.cpp file_tree.cpp image.cpp main.cpp moving.cpp pod.cpp
  process.cpp profiles.cpp real_runtime.cpp ../agent/daemon/settings.cpp)
target_link_libraries(nearwire-runc PRIVATE nearwire_front_common nearwire_static_client sodium)

set(for_crun ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/nearwire-crun)
add_custom_command(TARGET nearwire-runc POST_BUILD COMMAND ${CMAKE_COMMAND} -E create_symlink nearwire-runc ${for_crun})
install(TARGETS nearwire-runc)
install(FILES ${for_crun} DESTINATION bin)
