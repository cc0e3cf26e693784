find_package(CLI11 REQUIRED)
find_package(spdlog REQUIRED)
find_package(nlohmann_json REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(nearwire ${sources})
target_compile_definitions(nearwire PRIVATE NEARWIRE_VERSION="${PROJECT_VERSION}")
target_link_libraries(nearwire PRIVATE nearwire_parts CLI11::CLI11 spdlog::spdlog nlohmann_json::nlohmann_json)
target_precompile_headers(nearwire PRIVATE <CLI/CLI.hpp> <nlohmann/json.hpp>)
# bin/nearwire (src/launch/main.cpp) becomes this.
add_dependencies(nearwire nearwire_launcher)
set_target_properties(nearwire PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
install(TARGETS nearwire DESTINATION lib/nearwire)
