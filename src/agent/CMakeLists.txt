find_package(tomlplusplus REQUIRED)
pkg_check_modules(SYSTEMD REQUIRED IMPORTED_TARGET GLOBAL libsystemd)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(nearwire_agent STATIC ${sources})
target_compile_definitions(nearwire_agent PRIVATE NEARWIRE_VERSION="${PROJECT_VERSION}")
target_link_libraries(nearwire_agent
  PUBLIC nearwire_control nearwire_sockets nearwire_fleet
  PRIVATE tomlplusplus::tomlplusplus PkgConfig::SYSTEMD)
target_link_libraries(nearwire_parts INTERFACE nearwire_agent)
