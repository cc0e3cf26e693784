include(../support/pytest.cmake)

add_pytest(bench_larkspur_migrating test_bench.py SELECT full_size PROCESSORS 8)
add_pytest(bench_scenarios test_bench.py SELECT "not full_size" PROCESSORS 4)
add_pytest(demo test_demo.py TIMEOUT 240)
