include(../support/pytest.cmake)

add_executable(crowd crowd.cpp)
add_executable(parked parked.cpp)

add_pytest(threads.crowd test_crowd.py PROCESSORS 4 TIMEOUT 900)
add_pytest(threads.pollers test_pollers.py ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/agent)
add_pytest(threads.companions test_companions.py)
add_pytest(threads.parked test_parked.py PROCESSORS 4 TIMEOUT 900)
