file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.S)
add_library(nearwire_guest STATIC ${sources})
# Code that is loaded into applications has no runtime under it. The front end is built the same way.
# Its entry saves no vector register.
target_compile_options(nearwire_guest PUBLIC
  -mprfchw -fdata-sections -ffunction-sections -mno-sse -mno-mmx -fvisibility=hidden -fno-stack-protector -U_FORTIFY_SOURCE -fasynchronous-unwind-tables
  $<$<COMPILE_LANGUAGE:CXX>:-fno-exceptions -fno-rtti -fno-threadsafe-statics>)
