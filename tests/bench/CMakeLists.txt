include(../support/pytest.cmake)

add_pytest(bench_larkspur_migrating test_bench.py SELECT full_size PROCESSORS 8)
add_pytest(bench_scenarios test_bench.py SELECT "not full_size" PROCESSORS 4)
add_pytest(demo test_demo.py TIMEOUT 240)
# A rig takes the machine's last cores, so two at once would starve each other while other cores idle.
set_tests_properties(bench_larkspur_migrating bench_scenarios PROPERTIES RESOURCE_LOCK last_cores)
