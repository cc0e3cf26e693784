cmake_minimum_required(VERSION 3.25)
project(nearwire VERSION 0.2.0 LANGUAGES C CXX ASM)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE RelWithDebInfo CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_FLAGS_RELWITHDEBINFO "-O2 -g1")

# The build folder has the shape of an installation, so that programs find their parts from their own path.
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib/nearwire)

option(NEARWIRE_TESTS "Build the tests" ON)

add_compile_options(-Wall -Wextra -Wshadow)
include_directories(src tools)
find_package(PkgConfig REQUIRED)

# Adds each folder under `parent` that has a CMakeLists.txt.
function(add_parts parent)
  file(GLOB lists CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    get_filename_component(part ${list} DIRECTORY)
    add_subdirectory(${part})
  endforeach()
endfunction()

# Each part that the command needs links itself into this.
add_library(nearwire_parts INTERFACE)

add_parts(src)
add_parts(tools)
add_subdirectory(packaging)
if(NEARWIRE_TESTS)
  enable_testing()
  set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests/bin)
  add_parts(tests)
endif()
