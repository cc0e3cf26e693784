file(GLOB sources CONFIGURE_DEPENDS *.cpp *.S)
add_library(nearwire_preload SHARED ${sources})
set_target_properties(nearwire_preload PROPERTIES OUTPUT_NAME nearwire LINKER_LANGUAGE C)
target_link_libraries(nearwire_preload PRIVATE nearwire_raw_hooks nearwire_guest)
# libc is its only dependency, and everything is bound at load, since a first call may come from a signal handler.
target_link_options(nearwire_preload PRIVATE -nodefaultlibs -Wl,-z,defs,-z,now,-z,nodelete
                    -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map,--as-needed,--exclude-libs,ALL)
target_link_libraries(nearwire_preload PRIVATE c)
install(TARGETS nearwire_preload LIBRARY DESTINATION lib/nearwire)
