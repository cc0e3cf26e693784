find_package(GTest REQUIRED)
include(../support/pytest.cmake)

add_executable(agent_test scripted_guest.cpp runs.cpp recall_test.cpp adoption_test.cpp backlog_test.cpp budget_test.cpp pairing_test.cpp
                          crowd_test.cpp intake_test.cpp jobs_test.cpp life_test.cpp passing_test.cpp table_test.cpp rates_test.cpp recovery_test.cpp sealing_test.cpp settings_test.cpp
                          ${PROJECT_SOURCE_DIR}/tools/lab/hypervisor/copy.cpp)
target_compile_definitions(agent_test PRIVATE SAMPLE_CONFIG="${PROJECT_SOURCE_DIR}/src/agent/agent.toml")
target_link_libraries(agent_test PRIVATE nearwire_agent nearwire_lab GTest::gtest_main)
add_dependencies(agent_test nearwire)
foreach(suite Adoption Backlog Budget Crowd CrowdedBudget DefaultBudget EndedChannel Intakes Jobs Life Pairing Passing Rates Recall RecallAtDeath Recovery SealedMark Sealing Settings Survey TableTest Worker)
  string(TOLOWER agent_${suite} name)
  add_test(NAME ${name} COMMAND ${IN_OWN_SESSION} $<TARGET_FILE:agent_test> --gtest_filter=${suite}.*)
  set_tests_properties(${name} PROPERTIES TIMEOUT 300)
endforeach()

add_executable(agent_measure scripted_guest.cpp runs.cpp measure.cpp)
target_link_libraries(agent_measure PRIVATE nearwire_agent nearwire_lab)

add_executable(agent_measure_pairing scripted_guest.cpp measure_pairing.cpp)
target_link_libraries(agent_measure_pairing PRIVATE nearwire_agent nearwire_lab)

add_executable(agent_first_writes first_writes.cpp)

add_pytest(agent_operations test_agent_operations.py)
add_pytest(agent_recalls test_agent_recalls.py)
add_pytest(agent_restarts test_agent_restarts.py)
add_pytest(agent_stalls test_agent_stalls.py)
add_pytest(agent_memory test_agent_memory.py)
add_pytest(agent_identity test_agent_identity.py)
add_pytest(agent_networks test_agent_networks.py)
add_pytest(agent_network_changes test_agent_network_changes.py)
set_quiet(agent_network_changes)
add_pytest(agent_proofs test_agent_proofs.py)
add_pytest(agent_commands test_agent_commands.py PROCESSORS 1)
