include_guard(GLOBAL)

# add_pytest(NAME FILE [SELECT expression] [PROCESSORS n] [TIMEOUT seconds] [ENVIRONMENT NAME=value...])
# Registers the tests in FILE, or those that pytest's -k `expression` selects, as one ctest test.
function(add_pytest name file)
  cmake_parse_arguments(PARSE_ARGV 2 arg "" "SELECT;PROCESSORS;TIMEOUT" "ENVIRONMENT")
  if(NOT arg_PROCESSORS)
    set(arg_PROCESSORS 2)
  endif()
  if(NOT arg_TIMEOUT)
    set(arg_TIMEOUT 600)
  endif()
  # timeout interrupts pytest before ctest kills it, so that the labs are still taken down.
  add_test(NAME ${name}
           COMMAND timeout --foreground --signal INT ${arg_TIMEOUT}
                   /usr/bin/python3 -B -m pytest ${CMAKE_CURRENT_SOURCE_DIR}/${file} -k "${arg_SELECT}")
  math(EXPR limit "${arg_TIMEOUT} + 60")
  set_tests_properties(${name} PROPERTIES
    PROCESSORS ${arg_PROCESSORS}
    TIMEOUT ${limit}
    COST ${limit}  # The longest start first.
    SKIP_RETURN_CODE 77
    ENVIRONMENT "NEARWIRE_BUILD=${CMAKE_BINARY_DIR};${arg_ENVIRONMENT}")
endfunction()
