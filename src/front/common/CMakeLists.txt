# What both front ends and the command share: the choice of front end, and the search for system calls.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(nearwire_raw_hooks STATIC ${sources})
target_compile_options(nearwire_raw_hooks PRIVATE -fcf-protection=none -ffunction-sections
                       $<TARGET_PROPERTY:nearwire_guest,INTERFACE_COMPILE_OPTIONS>)
