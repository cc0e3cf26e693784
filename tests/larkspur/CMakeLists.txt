include(../support/pytest.cmake)
find_package(GTest REQUIRED)

add_executable(larkspur_test larkspur_test.cpp load_test.cpp)
target_link_libraries(larkspur_test PRIVATE larkspur_parts GTest::gtest_main)
add_test(NAME larkspur_parts COMMAND larkspur_test)
set_tests_properties(larkspur_parts PROPERTIES TIMEOUT 60)

add_pytest(larkspur test_larkspur.py TIMEOUT 120)
