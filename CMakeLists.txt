cmake_minimum_required(VERSION 3.25)
project(nearwire VERSION 0.6.0 LANGUAGES C CXX ASM)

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
include(cmake/bpf.cmake)

# Adds each folder under `parent` that has a CMakeLists.txt.
function(add_parts parent)
  file(GLOB lists CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    get_filename_component(part ${list} DIRECTORY)
    add_subdirectory(${part})
  endforeach()
endfunction()

# Each part that a command needs links itself into one of these: the product's, or nearwire-lab's.
add_library(nearwire_parts INTERFACE)
add_library(nearwire_lab_parts INTERFACE)

# Each component becomes one Debian package.
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME lab)
# CMake writes and strips a file under its final name. So all go to a stage, from which packaging/ moves them.
install(CODE [[
  set(real_destdir "$ENV{DESTDIR}")
  execute_process(COMMAND mktemp -d OUTPUT_VARIABLE stage OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
  set(ENV{DESTDIR} "${stage}")]] ALL_COMPONENTS)
add_parts(tools)
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME product)
add_parts(src)
add_subdirectory(packaging)
if(NEARWIRE_TESTS)
  enable_testing()
  set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests/bin)
  add_parts(tests)
endif()
