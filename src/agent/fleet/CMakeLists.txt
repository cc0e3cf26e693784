find_package(nlohmann_json REQUIRED)
pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET GLOBAL libsodium)

add_library(nearwire_fleet STATIC
  anchors.cpp departures.cpp detector.cpp directory.cpp identity.cpp memory_copy.cpp message.cpp monitor.cpp
  multipath.cpp node.cpp overhearer.cpp receiving.cpp remains.cpp rulings.cpp sending.cpp sightings.cpp socket_table.cpp store.cpp sweep.cpp
  sweeper.cpp territory.cpp transport.cpp)
target_link_libraries(nearwire_fleet
  PUBLIC nearwire_sockets nlohmann_json::nlohmann_json
  PRIVATE nearwire_process PkgConfig::SODIUM)
# Otherwise Asio's allocator depends on the order of includes, and differs between files of one program.
target_compile_definitions(nearwire_fleet PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
