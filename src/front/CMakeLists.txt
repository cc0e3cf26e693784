# All of this is loaded into applications, and is built as the guest is.
function(front_part target folder)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp ${folder}/*.S)
  target_sources(${target} PRIVATE ${sources})
  target_compile_options(${target} PRIVATE -fcf-protection=none
                         $<TARGET_PROPERTY:nearwire_guest,INTERFACE_COMPILE_OPTIONS>)
endfunction()

# What the command shares: the choice between library and loader, and the search for system calls.
add_library(nearwire_front_common STATIC)
front_part(nearwire_front_common common)
set_source_files_properties(common/sites.cpp common/landings.cpp PROPERTIES COMPILE_OPTIONS -msse2)
file(GLOB_RECURSE callers CONFIGURE_DEPENDS *pp ../guest/*pp ../protocol/*pp)
add_custom_command(OUTPUT own_calls.inc DEPENDS list_calls.cmake ${callers} VERBATIM
  COMMAND ${CMAKE_COMMAND} -DOUTPUT=own_calls.inc "-DSOURCES=${callers}" -P ${CMAKE_CURRENT_SOURCE_DIR}/list_calls.cmake)
target_sources(nearwire_front_common PRIVATE own_calls.inc)
target_include_directories(nearwire_front_common PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

add_library(nearwire_front OBJECT)
front_part(nearwire_front rewriter)
front_part(nearwire_front entry)
set_source_files_properties(entry/strings.cpp PROPERTIES COMPILE_OPTIONS -ffreestanding)

add_library(nearwire_preload SHARED)
front_part(nearwire_preload library)
set_target_properties(nearwire_preload PROPERTIES OUTPUT_NAME nearwire LINKER_LANGUAGE C)
# Everything is bound at load, since a first call may come from a signal handler.
target_link_options(nearwire_preload PRIVATE LINKER:-z,now,-z,nodelete,-z,initfirst,--exclude-libs,ALL,--hash-style=gnu
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/library/exports.map)
# Each segment is a mapping, for which every start and every fork pays.
target_link_options(nearwire_preload PRIVATE LINKER:-z,noseparate-code,-T,${CMAKE_CURRENT_SOURCE_DIR}/library/constants.ld)
set_property(TARGET nearwire_preload PROPERTY LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/library/constants.ld)

add_executable(nearwire-loader)
front_part(nearwire-loader loader)
target_link_options(nearwire-loader PRIVATE -static-pie)
set_target_properties(nearwire-loader PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}
                      LINKER_LANGUAGE C)

foreach(way_in nearwire_preload nearwire-loader)
  target_link_libraries(${way_in} PRIVATE nearwire_front nearwire_front_common nearwire_guest gcc)
  target_link_options(${way_in} PRIVATE -nostdlib LINKER:--gc-sections,--sort-section=alignment
                      LINKER:-T,${CMAKE_CURRENT_SOURCE_DIR}/layout.ld,-T,${CMAKE_CURRENT_SOURCE_DIR}/short_lived.ld)
  set_property(TARGET ${way_in} APPEND PROPERTY LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/layout.ld
               ${CMAKE_CURRENT_SOURCE_DIR}/short_lived.ld)
  install(TARGETS ${way_in} DESTINATION lib/nearwire)
endforeach()
