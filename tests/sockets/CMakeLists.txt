find_package(GTest REQUIRED)
include(../support/pytest.cmake)

add_executable(sockets_test diag_test.cpp sequences_test.cpp)
target_link_libraries(sockets_test PRIVATE nearwire_agent GTest::gtest_main)
add_test(NAME sockets COMMAND ${IN_OWN_SESSION} $<TARGET_FILE:sockets_test>)
set_tests_properties(sockets PROPERTIES TIMEOUT 120 PROCESSORS 2)

add_pytest(sockets.changing_hands test_changing_hands.py)
add_pytest(sockets.tickets test_tickets.py)
