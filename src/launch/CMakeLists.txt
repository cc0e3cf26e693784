add_library(nearwire_launch STATIC launch.cpp library.cpp)
target_link_libraries(nearwire_launch PRIVATE nearwire_base nearwire_raw_hooks)
target_link_libraries(nearwire_parts INTERFACE nearwire_launch)

# It loads no library but libc.
find_package(fmt REQUIRED)
add_executable(nearwire main.cpp launch.cpp library.cpp ../base/paths.cpp)
target_link_libraries(nearwire PRIVATE nearwire_raw_hooks fmt::fmt-header-only)
target_link_options(nearwire PRIVATE -static-libstdc++ -static-libgcc LINKER:--as-needed,--gc-sections)
add_dependencies(nearwire nearwire_whole)
install(TARGETS nearwire)
