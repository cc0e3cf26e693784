include(../support/pytest.cmake)

add_executable(crowd crowd.cpp)
add_executable(parked parked.cpp)

add_pytest(threads.crowd test_crowd.py PROCESSORS 6 TIMEOUT 900)
add_pytest(threads.pollers test_pollers.py)
add_pytest(threads.parked test_parked.py PROCESSORS 6 TIMEOUT 900)
