include(../support/pytest.cmake)

add_executable(rogue mock_guest.cpp rogue.cpp)
target_link_libraries(rogue PRIVATE nearwire_sockets)

add_pytest(isolation test_isolation.py)
