find_package(GTest REQUIRED)

add_executable(upgrade_fleet_test fleet_files_test.cpp)
target_compile_definitions(upgrade_fleet_test PRIVATE RELEASED_STATE="${CMAKE_CURRENT_SOURCE_DIR}/state-0.1.0")
target_link_libraries(upgrade_fleet_test PRIVATE nearwire_fleet GTest::gtest_main)
add_test(NAME upgrade_fleet_files COMMAND upgrade_fleet_test)
set_tests_properties(upgrade_fleet_files PROPERTIES TIMEOUT 60)

include(../support/pytest.cmake)
add_pytest(upgrade_running test_running_programs.py PROCESSORS 4 TIMEOUT 1500
           ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/agent)
add_pytest(upgrade_state test_released_state.py PROCESSORS 1 ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/agent)
add_pytest(upgrade_rolling test_rolling.py PROCESSORS 4 TIMEOUT 1500
           ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/agent)

add_library(upgrade_later_release MODULE later_release.cpp)
set_target_properties(upgrade_later_release PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_include_directories(upgrade_later_release PRIVATE ${PROJECT_SOURCE_DIR}/src)
add_pytest(upgrade_later test_later_release.py
           ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/agent LATER_RELEASE=$<TARGET_FILE:upgrade_later_release>)
add_pytest(upgrade.versions test_versions.py)
