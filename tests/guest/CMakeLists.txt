find_package(GTest REQUIRED)

# Parts of the guest that need no front end.
set(socket ${PROJECT_SOURCE_DIR}/src/guest/socket)
add_executable(guest_test state_test.cpp turn_test.cpp ${socket}/state.cpp ${socket}/turn.cpp)
target_link_libraries(guest_test GTest::gtest_main)
add_test(NAME guest.units COMMAND guest_test)

include(../support/pytest.cmake)
add_pytest(guest.birth test_birth.py)
add_pytest(guest.late_joins test_late_joins.py)
add_pytest(guest.desks test_desks.py)
add_pytest(guest.offers test_offers.py)
add_pytest(guest.many_peers test_many_peers.py)
