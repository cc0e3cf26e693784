find_package(GTest REQUIRED)
find_library(ZYDIS Zydis REQUIRED)
find_program(MUSL_GCC musl-gcc REQUIRED)

add_executable(raw_decoder_test decoder_test.cpp)
target_link_libraries(raw_decoder_test nearwire_front_common nearwire_base ${ZYDIS} GTest::gtest_main)
add_test(NAME raw.decoder COMMAND raw_decoder_test --gtest_random_seed=1)

add_executable(raw_held_wakes_test held_wakes_test.cpp)
target_link_libraries(raw_held_wakes_test nearwire_base GTest::gtest_main)
add_test(NAME raw.held_wakes COMMAND raw_held_wakes_test)
set_tests_properties(raw.held_wakes PROPERTIES TIMEOUT 120)

# raw_program(NAME SOURCE LINKING [DEFINITION]) builds raw_NAME with glibc.
function(raw_program name source linking)
  add_executable(raw_${name} ${source})
  target_compile_options(raw_${name} PRIVATE -fexceptions)
  target_compile_definitions(raw_${name} PRIVATE ${ARGN})
  target_link_options(raw_${name} PRIVATE ${linking} -s)
endfunction()

raw_program(talker_glibc talker.c -static)
raw_program(talker_pie talker.c -static-pie)
raw_program(talker_execstack talker.c "-static;-zexecstack")
raw_program(talker_dynamic talker.c -pie)
raw_program(talker_inline talker.c -pie INLINE_READ)
raw_program(talker_cramped talker.c -static CRAMPED_READ)
add_library(raw_talker_plugin MODULE talker.c)
target_compile_definitions(raw_talker_plugin PRIVATE INLINE_READ)
set_target_properties(raw_talker_plugin PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
raw_program(talker_late talker.c -pie PLUGIN="$<TARGET_FILE:raw_talker_plugin>")
raw_program(transparency_glibc transparency.c -static)
raw_program(transparency_dynamic transparency.c -pie)
raw_program(surroundings_glibc surroundings.c -pie)
raw_program(surroundings_static surroundings.c -static-pie)
raw_program(surroundings_asan surroundings.c -fsanitize=address)
raw_program(surroundings_tsan surroundings.c -fsanitize=thread)
target_compile_options(raw_surroundings_asan PRIVATE -fsanitize=address)
target_compile_options(raw_surroundings_tsan PRIVATE -fsanitize=thread)
add_library(raw_libc_plugin MODULE talker.c)
set_target_properties(raw_libc_plugin PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

# These keep their symbols, for debuggers.
add_executable(raw_unwinding_dynamic unwinding.cpp)
add_executable(raw_unwinding_static unwinding.cpp)
target_link_options(raw_unwinding_static PRIVATE -static)
foreach(linking dynamic static)
  target_compile_options(raw_unwinding_${linking} PRIVATE -fnon-call-exceptions)
endforeach()

add_executable(raw_generated generated.c)
add_executable(raw_uring uring.c)
add_executable(raw_missed_calls missed_calls.cpp)

# The same with musl.
function(musl_program name source linking)
  set(program ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/raw_${name})
  add_custom_command(OUTPUT ${program} DEPENDS ${source} checks.h
    COMMAND ${CMAKE_COMMAND} -E make_directory ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
    COMMAND ${MUSL_GCC} -O2 ${linking} -s ${CMAKE_CURRENT_SOURCE_DIR}/${source} -o ${program})
  add_custom_target(raw_${name}_program ALL DEPENDS ${program})
endfunction()

foreach(name talker transparency)
  musl_program(${name}_musl ${name}.c -static)
  musl_program(${name}_musl_dynamic ${name}.c -pie)
endforeach()

include(../support/pytest.cmake)
add_fixture(go "import go_tools\nfor each in go_tools.TOOLCHAINS: go_tools.go(each, 'build', 'std')")
add_fixture(libcs "from other_libcs import *\nold_glibc(), new_glibc(), new_musl(), new_busybox()")
add_pytest(raw.c_programs test_c_programs.py)
add_pytest(raw.unharmed test_unharmed.py TIMEOUT 1800)
add_pytest(raw.surroundings test_surroundings.py)
give_own_cores(4 raw.surroundings)
add_pytest(raw.early_readers test_early_readers.py)
add_pytest(raw.generated_code test_generated_code.py)
add_pytest(raw.routes test_routes.py)
add_pytest(raw.io_uring test_io_uring.py)
add_pytest(raw.go_programs test_go_programs.py SELECT "not front_end" PROCESSORS 2 TIMEOUT 1800)
add_pytest(raw.go_children test_go_programs.py SELECT front_end)
# Their transfers are short. Beside other tests, they would measure the wait for a core.
set_quiet(raw.c_programs raw.go_children)
# Its threads spin while they wait for each other, which takes minutes unless each has a core.
set_quiet(raw.unharmed)
add_pytest(raw.go_library test_go_library.py TIMEOUT 1800)
# Go's tests use every core, and some give up when one step takes 100 ms.
# On four cores the endless writers of net/http outrun their readers, and half of the bytes spill.
set_tests_properties(raw.go_library PROPERTIES RUN_SERIAL ON)
