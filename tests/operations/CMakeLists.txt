include(../support/pytest.cmake)
set(agent_helpers PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/agent)
add_pytest(operations.figures test_figures.py)
add_pytest(operations.assess test_assess.py)
add_pytest(operations.capture test_capture.py)
add_pytest(operations.trial test_trial.py)
add_pytest(operations.commands test_commands.py ENVIRONMENT ${agent_helpers})

add_bpf(socket_hooks.bpf.c)
add_pytest(operations.services test_services.py ENVIRONMENT ${agent_helpers})
add_pytest(operations.debians_kernel test_debians_kernel.py SELECT "not under_emulation"
           ENVIRONMENT ${agent_helpers})
give_own_cores(4 operations.debians_kernel)

find_package(GTest REQUIRED)
add_executable(trial_test trial_test.cpp)
target_link_libraries(trial_test PRIVATE nearwire_trial GTest::gtest_main)
add_test(NAME operations.trial_figures COMMAND trial_test)
