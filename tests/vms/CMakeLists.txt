find_package(GTest REQUIRED)

add_executable(vms_port_test port_test.cpp guest_clock_test.cpp)
target_link_libraries(vms_port_test PRIVATE nearwire_agent GTest::gtest_main)
add_test(NAME vms.port COMMAND vms_port_test --gtest_brief=1)

# For count_work.py.
add_executable(vms_echoes echoes.cpp)
target_link_libraries(vms_echoes PRIVATE nearwire_base)
add_library(vms_counter MODULE counter.cpp)
set_target_properties(vms_counter PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

include(../support/pytest.cmake)
foreach(name two_vms migration mirror deaths)
  add_pytest(vms.${name} test_${name}.py TIMEOUT 1200)
  give_own_cores(2 vms.${name})
endforeach()
