include(../support/pytest.cmake)

set(programs ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
add_executable(container_ask_glibc ask.c)
add_custom_command(OUTPUT ${programs}/container_ask_musl
  COMMAND musl-gcc -O2 -o ${programs}/container_ask_musl ${CMAKE_CURRENT_SOURCE_DIR}/ask.c
  DEPENDS ask.c)
add_custom_command(OUTPUT ${programs}/container_echo
  COMMAND ${CMAKE_COMMAND} -E env CGO_ENABLED=0 GOCACHE=${CMAKE_BINARY_DIR}/go-cache
          go build -o ${programs}/container_echo ${CMAKE_CURRENT_SOURCE_DIR}/echo.go
  DEPENDS echo.go)
add_custom_target(container_programs ALL DEPENDS ${programs}/container_ask_musl ${programs}/container_echo)

add_pytest(containers.podman test_podman.py)
add_pytest(containers.entry_points test_entry_points.py)
add_pytest(containers.containerd test_containerd.py)
add_pytest(containers.chart_script test_chart_script.py PROCESSORS 1)
add_pytest(containers.kubernetes test_kubernetes.py PROCESSORS 2 TIMEOUT 900)
add_fixture(kubernetes "import cluster\ncluster.conda_program('kubelet', *cluster.PACKAGES)")
foreach(selection another_build late_runtime plugin runs_on time_limit runc_alone bare_criu sleeper the_lab
        pre_dumps relatives partners_move younger_machine paused containerd)
  add_pytest(containers.moves.${selection} test_moves.py SELECT ${selection} TIMEOUT 1500)
  give_own_cores(2 containers.moves.${selection})
endforeach()
