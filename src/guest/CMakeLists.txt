file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.S)
add_library(nearwire_guest STATIC ${sources})
# Code that is loaded into applications has no runtime under it. Front ends are built the same way.
target_compile_options(nearwire_guest PUBLIC
  -mprfchw -fvisibility=hidden -fno-stack-protector -U_FORTIFY_SOURCE -fasynchronous-unwind-tables
  $<$<COMPILE_LANGUAGE:CXX>:-fno-exceptions -fno-rtti -fno-threadsafe-statics>)
