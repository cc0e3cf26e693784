include(../support/pytest.cmake)

find_package(GTest REQUIRED)
add_executable(queue_test queue_test.cpp)
target_link_libraries(queue_test PRIVATE larkspur_parts GTest::gtest_main)
add_test(NAME bench_queue COMMAND queue_test)

add_pytest(bench_larkspur_migrating test_bench.py SELECT full_size PROCESSORS 8)
add_pytest(bench_pairs test_bench.py SELECT "pair_scenario or right_answers" PROCESSORS 4)
add_pytest(bench_scenarios test_bench.py SELECT "not (full_size or pair_scenario or right_answers)" PROCESSORS 4)
add_pytest(bench_dense test_dense.py PROCESSORS 4)
add_pytest(bench_meshes test_meshes.py PROCESSORS 4)
add_pytest(demo test_demo.py TIMEOUT 400)
# A rig takes the machine's last cores, so two at once would starve each other while other cores idle.
set_tests_properties(bench_larkspur_migrating bench_pairs bench_scenarios bench_dense bench_meshes
                     PROPERTIES RESOURCE_LOCK last_cores)
