include(../support/pytest.cmake)
set(ci ${PROJECT_SOURCE_DIR}/.ci)

add_fixture(debian_kernel "import emulator\nemulator.unpacked_kernel()")
add_fixture(debian_system "import debian_system\ndebian_system.fetched_packages()")
foreach(release 0.4.0 0.5.0)
  add_fixture(release-${release} "import releases\nreleases.build_of(releases.RELEASES['${release}'])")
endforeach()

add_test(NAME lint COMMAND ${ci}/lint ${CMAKE_BINARY_DIR})
set_tests_properties(lint PROPERTIES LABELS lint TIMEOUT 36000)

foreach(kind address thread)
  add_test(NAME fixture.${kind}_sanitizer COMMAND ${ci}/sanitize ${CMAKE_BINARY_DIR} ${kind})
  set_tests_properties(fixture.${kind}_sanitizer PROPERTIES LABELS sanitizers TIMEOUT 7200)
  set_fixture(fixture.${kind}_sanitizer)
endforeach()

# Runs the tests that match the pattern against a sanitizer's build, so many at a time.
function(add_sanitized kind name pattern cores at_a_time)
  add_test(NAME sanitized.${kind}.${name} COMMAND ${ci}/sanitize ${CMAKE_BINARY_DIR} ${kind} ${pattern} ${at_a_time})
  set_tests_properties(sanitized.${kind}.${name} PROPERTIES
    LABELS sanitizers PROCESSORS ${cores} TIMEOUT 3600 DEPENDS fixture.${kind}_sanitizer)
endfunction()

add_sanitized(address agent "agent_([^n].*|networks)" 2 3)
add_sanitized(address agent_network_changes agent_network_changes 4 1)
add_sanitized(address fleet_protocol "fleet_protocol.*" 4 4)
add_sanitized(address differential.cases "differential\\.cases" 3 1)
add_sanitized(address differential.static "differential\\.static" 3 1)
add_sanitized(address chaos chaos 4 4)
add_sanitized(thread agent "agent_(pairing|recovery|sealing|networks)" 1 1)
add_sanitized(thread programs.passing "programs\\.passing" 1 1)
add_sanitized(thread chaos chaos 4 4)
set_quiet(sanitized.address.agent_network_changes)
set_quiet_links(sanitized.address.chaos sanitized.thread.chaos)
