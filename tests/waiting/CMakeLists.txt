find_package(GTest REQUIRED)

add_executable(waiting_test spin_account_test.cpp scan_account_test.cpp stream_account_test.cpp deadline_test.cpp ${PROJECT_SOURCE_DIR}/src/guest/sys/deadline.cpp)
target_link_libraries(waiting_test nearwire_base GTest::gtest_main)
add_test(NAME waiting.rules COMMAND waiting_test)

include(../support/pytest.cmake)
add_pytest(waiting.streams test_streams.py)
# A stream that is slowed by other work tries no seat.
set_quiet(waiting.streams)
