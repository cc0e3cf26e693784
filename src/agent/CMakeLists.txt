find_package(tomlplusplus REQUIRED)
pkg_check_modules(SYSTEMD REQUIRED IMPORTED_TARGET GLOBAL libsystemd)

add_parts(.)

add_library(nearwire_process STATIC processes/keeper.cpp processes/process.cpp
  processes/program_ends.cpp processes/residents.cpp processes/traffic_class.cpp)
target_link_libraries(nearwire_process PUBLIC nearwire_base)

file(GLOB sources CONFIGURE_DEPENDS broker/*.cpp channels/*.cpp common/*.cpp daemon/*.cpp local/*.cpp reports/*.cpp
  inside/*.cpp qemu/*.cpp serial/*.cpp)
add_library(nearwire_agent STATIC ${sources})
target_compile_definitions(nearwire_agent PRIVATE NEARWIRE_VERSION="${PROJECT_VERSION}")
target_link_libraries(nearwire_agent
  PUBLIC nearwire_assess nearwire_control nearwire_sockets nearwire_fleet nearwire_placement nearwire_process
  PRIVATE nearwire_backstop tomlplusplus::tomlplusplus PkgConfig::SODIUM PkgConfig::SYSTEMD)
target_link_libraries(nearwire_parts INTERFACE nearwire_agent)
