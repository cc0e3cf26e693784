find_package(nlohmann_json REQUIRED)
pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET GLOBAL libsodium)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(nearwire_fleet STATIC ${sources})
target_link_libraries(nearwire_fleet
  PUBLIC nearwire_sockets nlohmann_json::nlohmann_json
  PRIVATE nearwire_process PkgConfig::SODIUM)
# Otherwise Asio's allocator depends on the order of includes, and differs between files of one program.
target_compile_definitions(nearwire_fleet PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
