find_package(GTest REQUIRED)

add_library(differential_calls STATIC harness/calls.cpp harness/ring_counts.cpp)
target_include_directories(differential_calls PUBLIC .)

add_executable(differential_echo echo.cpp)
add_executable(differential_epoll_user epoll_user.cpp)
add_executable(differential_echo_static echo.cpp)
target_link_options(differential_echo_static PRIVATE -static)

file(GLOB cases CONFIGURE_DEPENDS cases/*.cpp)
add_library(differential_cases OBJECT ${cases} harness/concurrency.cpp harness/main.cpp harness/streams.cpp)
target_link_libraries(differential_cases PUBLIC differential_calls GTest::gtest seccomp)
# Cases pass bad buffers and lengths on purpose.
target_compile_options(differential_cases PRIVATE -Wno-stringop-overflow -Wno-nonnull -Wno-dangling-else)
target_compile_definitions(differential_cases PRIVATE
  ECHO_PROGRAM="$<TARGET_FILE:differential_echo>" STATIC_ECHO_PROGRAM="$<TARGET_FILE:differential_echo_static>"
  EPOLL_USER_PROGRAM="$<TARGET_FILE:differential_epoll_user>")
add_dependencies(differential_cases differential_epoll_user differential_echo differential_echo_static)

# The same cases for each front end.
add_executable(differential)
target_link_libraries(differential differential_cases)
add_executable(differential_static)
target_link_libraries(differential_static differential_cases -static)

add_executable(differential_end sequences/end.cpp)
target_link_libraries(differential_end PRIVATE differential_calls nearwire_base)
add_executable(differential_driver sequences/driver.cpp sequences/generate.cpp)
target_link_libraries(differential_driver PRIVATE differential_calls rapidcheck)

include(../support/pytest.cmake)
add_pytest(differential.static test_cases.py SELECT raw_front_end PROCESSORS 4 TIMEOUT 1500)
add_pytest(differential.cases test_cases.py SELECT "not raw_front_end" PROCESSORS 4 TIMEOUT 1500)
add_pytest(differential.sequences test_sequences.py PROCESSORS 4 TIMEOUT 1500)
add_pytest(differential.footprint test_footprint.py)
add_pytest(differential.absent_agent test_absent_agent.py)
