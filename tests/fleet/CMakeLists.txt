find_package(GTest REQUIRED)

add_library(fleet_simulation STATIC churn.cpp referee.cpp schedule.cpp simulated_vms.cpp simulation.cpp)
target_link_libraries(fleet_simulation PUBLIC nearwire_fleet)

add_executable(fleet_test alarm_test.cpp backlog_test.cpp census_test.cpp counters_test.cpp directory_test.cpp evidence_test.cpp following_test.cpp held_lock_test.cpp lookalikes_test.cpp membership_test.cpp missing_test.cpp
               overload_test.cpp patience_test.cpp protocol_test.cpp restart_test.cpp restarted_judge_test.cpp second_faults_test.cpp store_test.cpp successor_test.cpp sweeper_test.cpp twin_test.cpp)
target_link_libraries(fleet_test PRIVATE fleet_simulation GTest::gmock GTest::gtest_main)
# In shards, which run side by side. With a sanitizer all of them together take five minutes.
foreach(shard RANGE 3)
  add_test(NAME fleet_protocol.${shard} COMMAND fleet_test --gtest_random_seed=1)
  set_tests_properties(fleet_protocol.${shard} PROPERTIES
    TIMEOUT 900 COST 900 ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=${shard}")
endforeach()
# The tests that have more than eight hosts, once more with agents that follow addresses.
add_test(NAME fleet_following_protocol
         COMMAND fleet_test --gtest_random_seed=1
                 --gtest_filter=Alarms.*:Observers.*:SharedLinks.*:PartialCut.*:LargeFleet.*:Stalls.*:SecondFault.*:Schedules.*Replays*:Sizes/Fleet.*/2)
set_tests_properties(fleet_following_protocol PROPERTIES TIMEOUT 900 ENVIRONMENT FLEET_FOLLOWS=1)

add_executable(fleet_slow_hosts_test slow_hosts_test.cpp)
target_link_libraries(fleet_slow_hosts_test PRIVATE fleet_simulation GTest::gtest_main)
add_test(NAME fleet_slow_hosts COMMAND fleet_slow_hosts_test --gtest_random_seed=1)
set_tests_properties(fleet_slow_hosts PROPERTIES TIMEOUT 900)

add_executable(fleet_schedules schedules.cpp)
target_link_libraries(fleet_schedules PRIVATE fleet_simulation)

add_executable(fleet_measure measure.cpp)
target_link_libraries(fleet_measure PRIVATE fleet_simulation)

add_executable(fleet_crowd crowd.cpp)
target_link_libraries(fleet_crowd PRIVATE nearwire_fleet)

include(../support/pytest.cmake)
add_pytest(fleet_large test_large_fleet.py PROCESSORS 3 TIMEOUT 400)
# Its stand-ins for 999 hosts are one process, and what they acknowledge late is rightly repeated.
set_quiet(fleet_large)
add_pytest(fleet_crashes test_crashes.py TIMEOUT 400)
# Its 2 s start before the lab cuts a link, which other labs can hold up, and the demo takes the same two cores.
set_quiet_links(fleet_crashes)
add_pytest(fleet_following test_following.py TIMEOUT 400)
set_quiet_links(fleet_following)
add_pytest(fleet_networks test_networks.py TIMEOUT 400)
set_quiet(fleet_networks)
add_pytest(fleet_operations test_operations.py TIMEOUT 400 ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/agent)
add_pytest(fleet_upgrade test_mixed_fleet.py TIMEOUT 1500
           ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/upgrade:${PROJECT_SOURCE_DIR}/tests/agent)
# The emulated kernel has IPVS, which this machine's may lack.
add_test(NAME fleet_ipvs
         COMMAND /usr/bin/python3 -B ${PROJECT_SOURCE_DIR}/tests/support/emulator.py
                 /usr/bin/python3 -B -m pytest ${CMAKE_CURRENT_SOURCE_DIR}/test_ipvs.py)
set_tests_properties(fleet_ipvs PROPERTIES TIMEOUT 900 ENVIRONMENT NEARWIRE_BUILD=${CMAKE_BINARY_DIR})
# And it has one lock for all of sock_diag.
add_test(NAME fleet_held_locks
         COMMAND /usr/bin/python3 -B ${PROJECT_SOURCE_DIR}/tests/support/emulator.py
                 $<TARGET_FILE:fleet_test> --gtest_filter=HeldLocks.*)
set_tests_properties(fleet_held_locks PROPERTIES TIMEOUT 900 ENVIRONMENT NEARWIRE_BUILD=${CMAKE_BINARY_DIR})
give_own_cores(2 fleet_ipvs fleet_held_locks)
