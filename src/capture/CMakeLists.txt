add_library(nearwire_capture STATIC capture.cpp packets.cpp taps.cpp)
target_link_libraries(nearwire_capture PUBLIC nearwire_agent)
target_link_libraries(nearwire_parts INTERFACE nearwire_capture)

# A program of its own, so that the agent does not load Wireshark's libraries.
pkg_check_modules(GLIB REQUIRED IMPORTED_TARGET glib-2.0)
find_path(WIRETAP_HEADERS wiretap/wtap.h PATH_SUFFIXES wireshark REQUIRED)
add_executable(nearwire-pcapng pcapng.cpp)
target_include_directories(nearwire-pcapng SYSTEM PRIVATE ${WIRETAP_HEADERS})
target_link_libraries(nearwire-pcapng PRIVATE wiretap wsutil PkgConfig::GLIB)
set_target_properties(nearwire-pcapng PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
install(TARGETS nearwire-pcapng DESTINATION lib/nearwire)
