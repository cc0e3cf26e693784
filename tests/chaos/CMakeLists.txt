include(../support/pytest.cmake)
find_package(GTest REQUIRED)

add_executable(chaos_checker_test checker_test.cpp ring_rules_test.cpp)
target_link_libraries(chaos_checker_test PRIVATE nearwire_chaos_judge GTest::gmock_main)
add_test(NAME chaos_checker COMMAND chaos_checker_test)
set_tests_properties(chaos_checker PROPERTIES TIMEOUT 60)

add_library(chaos_go_bridge SHARED go_bridge.cpp)
target_link_libraries(chaos_go_bridge PRIVATE nearwire_chaos_record)
set_target_properties(chaos_go_bridge PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

set(go_stream ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/chaos-stream-go)
add_custom_command(
  OUTPUT ${go_stream}
  COMMAND ${CMAKE_COMMAND} -E env GOCACHE=${CMAKE_BINARY_DIR}/go-cache
          "CGO_LDFLAGS=-L${CMAKE_RUNTIME_OUTPUT_DIRECTORY} -lchaos_go_bridge -Wl,-rpath,$ORIGIN"
          go build -o ${go_stream} main.go
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/go
  DEPENDS chaos_go_bridge go/main.go go/bridge.h
  VERBATIM)
add_custom_target(chaos_stream_go ALL DEPENDS ${go_stream})

add_pytest(chaos test_chaos.py)
# Other labs would hold up its link changes for seconds.
set_quiet_links(chaos)

add_pytest(chaos.hands test_hands.py)
add_pytest(chaos.second_errors test_second_errors.py)
add_pytest(chaos.passed_copies test_passed_copies.py)
add_pytest(chaos.claimed_wakes test_claimed_wakes.py)

add_executable(mortal_end mortal_end.cpp)
add_pytest(chaos.mortals test_mortals.py PROCESSORS 2)
