include(../support/pytest.cmake)

# The tests build these again, with sanitizers and with planted bugs.
add_executable(channel_simulation explore.cpp parties.cpp)
target_compile_definitions(channel_simulation PRIVATE NEARWIRE_SIMULATION)
add_executable(channel_threads threads.cpp parties.cpp)

add_pytest(simulation test_simulation.py SELECT "not planted" PROCESSORS 1 TIMEOUT 1200)
add_pytest(simulation_planted_bugs test_simulation.py SELECT planted PROCESSORS 1)
