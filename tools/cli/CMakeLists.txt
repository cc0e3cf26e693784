find_package(CLI11 REQUIRED)

# bin/nearwire becomes this for `lab`, `bench` and `demo`.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(nearwire-lab ${sources})
target_link_libraries(nearwire-lab PRIVATE nearwire_command_line nearwire_lab_parts nearwire_launch)
target_precompile_headers(nearwire-lab PRIVATE <CLI/CLI.hpp> <nlohmann/json.hpp>)
add_dependencies(nearwire-lab nearwire)
set_target_properties(nearwire-lab PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
install(TARGETS nearwire-lab DESTINATION lib/nearwire)
