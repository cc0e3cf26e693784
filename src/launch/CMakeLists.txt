add_library(nearwire_launch STATIC launch.cpp library.cpp)
target_link_libraries(nearwire_launch PRIVATE nearwire_base nearwire_raw_hooks)
target_link_libraries(nearwire_parts INTERFACE nearwire_launch)

# It loads no library but libc.
find_package(fmt REQUIRED)
add_executable(nearwire_launcher main.cpp launch.cpp library.cpp ../base/paths.cpp)
target_link_libraries(nearwire_launcher PRIVATE nearwire_raw_hooks fmt::fmt-header-only)
target_link_options(nearwire_launcher PRIVATE -static-libstdc++ -static-libgcc LINKER:--as-needed,--gc-sections)
set_target_properties(nearwire_launcher PROPERTIES OUTPUT_NAME nearwire)
install(TARGETS nearwire_launcher)
