find_package(CLI11 REQUIRED)
pkg_check_modules(libbpf REQUIRED IMPORTED_TARGET libbpf)
find_program(BPF_COMPILER clang REQUIRED)

add_library(nearwire_bench STATIC
  awkward_scenarios.cpp cpu_groups.cpp cpus.cpp homes.cpp interrupt.cpp mesh_event_scenarios.cpp mesh_scenarios.cpp meter.cpp
  mover.cpp neighbours.cpp path.cpp process.cpp programs.cpp rig.cpp run.cpp server_scenarios.cpp socket_scenarios.cpp
  sockmap.cpp table.cpp trial.cpp turns.cpp workload.cpp)
target_link_libraries(nearwire_bench PUBLIC nearwire_lab larkspur_parts PkgConfig::libbpf)
target_precompile_headers(nearwire_bench PRIVATE <nlohmann/json.hpp> <fmt/format.h>)
target_link_libraries(nearwire_lab_parts INTERFACE nearwire_bench)

add_executable(asker asker/answer.cpp asker/ask.cpp asker/io.cpp asker/main.cpp asker/script.cpp asker/waiter.cpp)
target_link_libraries(asker PRIVATE larkspur_parts CLI11::CLI11)
add_executable(floor-larkspur floor/main.cpp)
target_link_libraries(floor-larkspur PRIVATE larkspur_parts)
add_executable(batch-job batch_job.cpp)
set_target_properties(asker floor-larkspur batch-job PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
install(TARGETS asker floor-larkspur batch-job DESTINATION lib/nearwire)

set(sockmap ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/sockmap.bpf.o)
add_custom_command(OUTPUT ${sockmap} DEPENDS sockmap.bpf.c
  COMMAND ${CMAKE_COMMAND} -E make_directory ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}
  COMMAND ${BPF_COMPILER} -target bpf -O2 -g -Wall -I/usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
          -c ${CMAKE_CURRENT_SOURCE_DIR}/sockmap.bpf.c -o ${sockmap})
add_custom_target(sockmap ALL DEPENDS ${sockmap})
install(FILES ${sockmap} DESTINATION lib/nearwire)
# Never built: it gives editors and clang-tidy a C command for the file.
add_library(sockmap_for_tools OBJECT EXCLUDE_FROM_ALL sockmap.bpf.c)

foreach(source relay.js go/catalogue.go go/grpc.go go/main.go go/protocols.go)
  configure_file(${source} ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/${source} COPYONLY)
endforeach()
install(FILES relay.js DESTINATION lib/nearwire)
install(DIRECTORY go DESTINATION lib/nearwire)
