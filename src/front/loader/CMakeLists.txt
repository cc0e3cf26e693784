# All of this is loaded into applications, and is built as the guest is.
add_compile_options(-fcf-protection=none -ffunction-sections
                    $<TARGET_PROPERTY:nearwire_guest,INTERFACE_COMPILE_OPTIONS>)

add_link_options(-nostdlib)
add_executable(nearwire-loader children.cpp disguise.cpp entry.S front.cpp go_scheduler.cpp image.cpp loader.cpp
                               netpoller.cpp signals.cpp strings.cpp stubs.cpp)
set_source_files_properties(strings.cpp PROPERTIES COMPILE_OPTIONS -ffreestanding)
target_link_libraries(nearwire-loader PRIVATE nearwire_raw_hooks nearwire_guest gcc)
target_link_options(nearwire-loader PRIVATE -static-pie LINKER:--gc-sections)
set_target_properties(nearwire-loader PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})

add_library(nearwire-empty SHARED empty.cpp)

install(TARGETS nearwire-loader nearwire-empty DESTINATION lib/nearwire)
