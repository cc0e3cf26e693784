include(../support/pytest.cmake)

# libFuzzer needs clang, whichever compiler builds the rest. The test builds these, so an ordinary build does not.
set(with_clang sh ${CMAKE_CURRENT_SOURCE_DIR}/with-clang.sh)
set(sanitizers -fsanitize=fuzzer,address,undefined -fno-sanitize-recover=all)
add_custom_target(fuzzers)

# The sources under test are compiled again, with coverage and sanitizers. The rest comes from `library`.
function(add_fuzzer name library)
  list(TRANSFORM ARGN PREPEND ${PROJECT_SOURCE_DIR}/src/)
  add_executable(fuzz_${name} EXCLUDE_FROM_ALL ${name}.cpp ${ARGN})
  set_target_properties(fuzz_${name} PROPERTIES CXX_COMPILER_LAUNCHER "${with_clang}" CXX_LINKER_LAUNCHER "${with_clang}")
  target_compile_options(fuzz_${name} PRIVATE ${sanitizers} -O1)
  target_compile_definitions(fuzz_${name} PRIVATE NEARWIRE_VERSION="${PROJECT_VERSION}")
  target_link_options(fuzz_${name} PRIVATE ${sanitizers})
  target_link_libraries(fuzz_${name} PRIVATE ${library})
  add_dependencies(fuzzers fuzz_${name})
endfunction()

add_fuzzer(ring "")
target_compile_definitions(fuzz_ring PRIVATE NEARWIRE_SIMULATION)
add_fuzzer(guest_messages nearwire_agent agent/local/requests.cpp)
add_fuzzer(control_messages nearwire_agent agent/daemon/host.cpp agent/broker/registry.cpp)
add_fuzzer(fleet_messages nearwire_fleet agent/fleet/membership.cpp agent/fleet/directory.cpp agent/fleet/message.cpp agent/fleet/node.cpp
           agent/fleet/hosts.cpp agent/fleet/witnesses.cpp)

add_pytest(fuzz test_fuzz.py)
add_test(NAME fixture.fuzzers COMMAND ${CMAKE_COMMAND} --build ${CMAKE_BINARY_DIR} --target fuzzers --parallel 4)
set_fixture(fixture.fuzzers)
