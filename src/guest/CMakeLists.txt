file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.S)
add_library(nearwire_guest STATIC ${sources})
# Code that is loaded into applications has no runtime under it. The front end is built the same way.
# Its entry saves no vector register, and the vectorizer would only load small constants from one more page.
target_compile_options(nearwire_guest PUBLIC
  -mprfchw -fno-tree-vectorize -fdata-sections -ffunction-sections -mno-sse -mno-mmx -fvisibility=hidden -fno-stack-protector -U_FORTIFY_SOURCE -fasynchronous-unwind-tables
  $<$<COMPILE_LANGUAGE:CXX>:-fno-exceptions -fno-rtti -fno-threadsafe-statics>)
