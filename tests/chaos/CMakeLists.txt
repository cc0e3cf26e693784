find_package(GTest REQUIRED)

add_executable(chaos_checker_test checker_test.cpp)
target_link_libraries(chaos_checker_test PRIVATE nearwire_chaos_judge GTest::gmock_main)
add_test(NAME chaos_checker COMMAND chaos_checker_test)
set_tests_properties(chaos_checker PROPERTIES TIMEOUT 60)
