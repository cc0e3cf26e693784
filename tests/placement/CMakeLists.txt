find_package(GTest REQUIRED)

add_executable(planner_test bystander_test.cpp computing_test.cpp planner_test.cpp stop_test.cpp)
target_link_libraries(planner_test PRIVATE nearwire_placement GTest::gtest_main)
add_test(NAME placement.planner COMMAND planner_test)

add_executable(taking_turns taking_turns.cpp)
target_link_options(taking_turns PRIVATE -static -pthread)

include(../support/pytest.cmake)
add_pytest(placement.homes test_homes.py)
# Nobody gets a home while other work leaves no core idle.
set_quiet(placement.homes)
