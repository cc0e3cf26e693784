include(../support/pytest.cmake)

add_executable(stream_peer stream_peer.cpp)
target_link_libraries(stream_peer PRIVATE nearwire_base)

add_pytest(migration.stream test_stream.py PROCESSORS 4 TIMEOUT 1500)
add_pytest(migration.reunion test_reunion.py)
add_pytest(migration.totals test_totals.py)
