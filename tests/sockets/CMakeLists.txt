find_package(GTest REQUIRED)
include(../support/pytest.cmake)

add_executable(sockets_test diag_test.cpp hand_back_test.cpp reset_on_close_test.cpp sequences_test.cpp
  surroundings_test.cpp)
target_link_libraries(sockets_test PRIVATE nearwire_agent GTest::gtest_main)
add_test(NAME sockets COMMAND ${IN_OWN_SESSION} $<TARGET_FILE:sockets_test>)
set_tests_properties(sockets PROPERTIES TIMEOUT 120 PROCESSORS 2)

add_executable(take_over_test take_over_test.cpp)
target_link_libraries(take_over_test PRIVATE nearwire_repair GTest::gtest_main)
target_compile_definitions(take_over_test PRIVATE NEARWIRE_OLD_NOTE="${CMAKE_CURRENT_SOURCE_DIR}/notes-0.2.0/v2-1-1")
add_test(NAME take_over COMMAND ${IN_OWN_SESSION} $<TARGET_FILE:take_over_test>)
set_tests_properties(take_over PROPERTIES TIMEOUT 300)

add_executable(sockets_measure measure.cpp)
target_link_libraries(sockets_measure PRIVATE nearwire_repair GTest::gtest)

add_pytest(sockets.changing_hands test_changing_hands.py)
