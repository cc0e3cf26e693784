find_package(GTest REQUIRED)

add_executable(planner_test planner_test.cpp)
target_link_libraries(planner_test PRIVATE nearwire_placement GTest::gtest_main)
add_test(NAME placement.planner COMMAND planner_test)

include(../support/pytest.cmake)
add_pytest(placement.homes test_homes.py)
# Nobody gets a home while other work leaves no core idle.
set_tests_properties(placement.homes PROPERTIES RUN_SERIAL ON)
