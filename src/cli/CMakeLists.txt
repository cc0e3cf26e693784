find_package(CLI11 REQUIRED)
find_package(spdlog REQUIRED)
find_package(nlohmann_json REQUIRED)

# What this command and nearwire-lab have in common.
set(common command_words.cpp describe.cpp main.cpp plain_words.cpp table.cpp)
add_library(nearwire_command_line OBJECT ${common})
target_compile_definitions(nearwire_command_line PUBLIC NEARWIRE_VERSION="${PROJECT_VERSION}")
target_link_libraries(nearwire_command_line PUBLIC nearwire_base CLI11::CLI11)

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
list(REMOVE_ITEM sources ${common})
add_executable(nearwire ${sources})
target_link_libraries(nearwire PRIVATE nearwire_command_line nearwire_parts spdlog::spdlog nlohmann_json::nlohmann_json)
target_precompile_headers(nearwire PRIVATE <CLI/CLI.hpp> <nlohmann/json.hpp>)
# bin/nearwire (src/launch/main.cpp) becomes this.
set_target_properties(nearwire PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
install(TARGETS nearwire DESTINATION lib/nearwire)
