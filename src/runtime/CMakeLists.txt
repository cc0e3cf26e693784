# It is static, so that a Kubernetes node of any distribution can be given a copy.
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
add_executable(nearwire-runc arguments.cpp bundle.cpp main.cpp
  ../agent/daemon/settings.cpp
  ../base/files.cpp ../base/netns.cpp ../base/passing.cpp ../base/paths.cpp
  ../control/client.cpp ../control/enrolments.cpp ../control/places.cpp
  ../sockets/flow.cpp ../sockets/namespaces.cpp)
target_link_libraries(nearwire-runc PRIVATE fmt::fmt-header-only nlohmann_json::nlohmann_json)
target_link_options(nearwire-runc PRIVATE -static-pie LINKER:--gc-sections)

set(for_crun ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/nearwire-crun)
add_custom_command(TARGET nearwire-runc POST_BUILD COMMAND ${CMAKE_COMMAND} -E create_symlink nearwire-runc ${for_crun})
install(TARGETS nearwire-runc)
install(FILES ${for_crun} DESTINATION bin)
