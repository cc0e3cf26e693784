include(../support/pytest.cmake)

# ctest reads the scripts' headers each time that it starts, so a new or changed script needs no build.
file(CONFIGURE OUTPUT scripts.cmake @ONLY CONTENT [[
execute_process(COMMAND /usr/bin/python3 -B "@CMAKE_CURRENT_SOURCE_DIR@/register.py" "@CMAKE_BINARY_DIR@" "@IN_OWN_SESSION@"
                OUTPUT_VARIABLE commands COMMAND_ERROR_IS_FATAL ANY)
cmake_language(EVAL CODE "${commands}")
]])
set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/scripts.cmake)

add_test(NAME known_faults_page COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/known_faults.py --check)
add_pytest(bugs_runner test_runner.py)
