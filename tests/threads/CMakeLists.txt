include(../support/pytest.cmake)

add_executable(crowd crowd.cpp)

add_pytest(threads.crowd test_crowd.py PROCESSORS 6 TIMEOUT 900)
