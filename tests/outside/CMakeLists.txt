include(../support/pytest.cmake)

add_library(ring_counts MODULE ../differential/harness/ring_counts.cpp)
target_include_directories(ring_counts PRIVATE ../differential)
set_target_properties(ring_counts PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

add_pytest(outside.cpython test_cpython.py PROCESSORS 2 TIMEOUT 1500)
