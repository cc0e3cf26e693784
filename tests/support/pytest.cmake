include_guard(GLOBAL)

# Starts a test in a session of its own, and interrupts it when ctest ends. Linux shares a core among sessions, so the
# tests would otherwise have one share between them, against a whole one for each program that they start.
set(IN_OWN_SESSION setpriv --pdeathsig INT setsid --wait CACHE INTERNAL "")

# add_pytest(NAME FILE [SELECT expression] [PROCESSORS n] [TIMEOUT seconds] [ENVIRONMENT NAME=value...])
# Registers the tests in FILE, or those that pytest's -k `expression` selects, as one ctest test.
# PROCESSORS is how many cores it keeps busy on average. tests/suite/times.txt shows which tests take long.
function(add_pytest name file)
  cmake_parse_arguments(PARSE_ARGV 2 arg "" "SELECT;PROCESSORS;TIMEOUT" "ENVIRONMENT")
  if(NOT arg_PROCESSORS)
    set(arg_PROCESSORS 1)
  endif()
  if(NOT arg_TIMEOUT)
    set(arg_TIMEOUT 600)
  endif()
  # timeout interrupts pytest before ctest kills it, so that the labs are still taken down.
  add_test(NAME ${name}
           COMMAND ${IN_OWN_SESSION} timeout --foreground --signal INT ${arg_TIMEOUT}
                   /usr/bin/python3 -B -m pytest ${CMAKE_CURRENT_SOURCE_DIR}/${file} -k "${arg_SELECT}")
  math(EXPR limit "${arg_TIMEOUT} + 60")
  set_tests_properties(${name} PROPERTIES
    PROCESSORS ${arg_PROCESSORS}
    TIMEOUT ${limit}
    SKIP_RETURN_CODE 77
    ENVIRONMENT "NEARWIRE_BUILD=${CMAKE_BINARY_DIR};${arg_ENVIRONMENT}")
endfunction()

# Runs tests in the suite's phase where each has so many cores to itself and few labs are up.
function(give_own_cores count)
  set_tests_properties(${ARGN} PROPERTIES PROCESSORS ${count} PROCESSOR_AFFINITY ON)
  set_property(TEST ${ARGN} APPEND PROPERTY LABELS own_cores)
endfunction()

# For tests that would otherwise measure their neighbours. All take as many cores, so that each fits another's place.
function(set_quiet)
  give_own_cores(4 ${ARGN})
endfunction()

# For those that wait for the kernel's one lock on links, or hold it for long. They take turns.
function(set_quiet_links)
  set_quiet(${ARGN})
  set_tests_properties(${ARGN} PROPERTIES RESOURCE_LOCK links)
endfunction()

# Runs these builds or downloads before the first test starts.
function(set_fixture)
  set_property(TEST ${ARGN} APPEND PROPERTY LABELS fixtures)
endfunction()

# add_fixture(NAME PYTHON) fetches or builds something, so that no test waits for it or runs beside it.
# A test that is run without it does the same work itself.
function(add_fixture name python)
  add_test(NAME fixture.${name} COMMAND /usr/bin/python3 -B -c "${python}")
  set(path ${PROJECT_SOURCE_DIR}/tests/support:${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(fixture.${name} PROPERTIES
    TIMEOUT 7200 ENVIRONMENT "NEARWIRE_BUILD=${CMAKE_BINARY_DIR};PYTHONPATH=${path}")
  set_fixture(fixture.${name})
endfunction()
