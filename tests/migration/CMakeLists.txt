include(../support/pytest.cmake)

add_executable(stream_peer stream_peer.cpp)
target_link_libraries(stream_peer PRIVATE nearwire_base)

add_pytest(migration.stream test_stream.py PROCESSORS 2 TIMEOUT 1500)
add_pytest(migration.reunion test_reunion.py)
add_pytest(migration.totals test_totals.py)

add_executable(sleeper sleeper.c)
add_executable(sleeper_static sleeper.c)
target_link_options(sleeper_static PRIVATE -static)
add_custom_command(OUTPUT ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/sleeper_musl
  COMMAND musl-gcc -O2 -o ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/sleeper_musl ${CMAKE_CURRENT_SOURCE_DIR}/sleeper.c
  DEPENDS sleeper.c)
add_custom_target(sleepers ALL DEPENDS sleeper sleeper_static ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/sleeper_musl)
add_pytest(migration.sleepers test_sleepers.py)
add_pytest(migration.full_rings test_full_rings.py)
