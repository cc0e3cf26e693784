find_package(CLI11 REQUIRED)
add_bpf(sockmap.bpf.c)

add_library(nearwire_bench STATIC
  awkward_scenarios.cpp cold_start.cpp cpu_groups.cpp cpus.cpp dense_scenarios.cpp deploy.cpp fault_scenarios.cpp
  homes.cpp interrupt.cpp mesh_event_scenarios.cpp mesh_scenarios.cpp meter.cpp
  mover.cpp neighbours.cpp path.cpp process.cpp programs.cpp rig.cpp run.cpp runtime_scenarios.cpp server_scenarios.cpp shop.cpp socket_scenarios.cpp
  sockmap.cpp stock_scenarios.cpp table.cpp trial.cpp turns.cpp workload.cpp)
target_link_libraries(nearwire_bench PUBLIC nearwire_lab larkspur_parts sockmap_bpf)
target_precompile_headers(nearwire_bench PRIVATE <nlohmann/json.hpp> <fmt/format.h>)
target_link_libraries(nearwire_lab_parts INTERFACE nearwire_bench)

add_executable(asker asker/answer.cpp asker/ask.cpp asker/io.cpp asker/main.cpp asker/script.cpp asker/waiter.cpp)
target_link_libraries(asker PRIVATE larkspur_parts CLI11::CLI11)
add_executable(floor-larkspur floor/main.cpp)
target_link_libraries(floor-larkspur PRIVATE larkspur_parts)
add_executable(batch-job batch_job.cpp)
add_executable(threaded-service services/threads.cpp)
target_link_libraries(threaded-service PRIVATE larkspur_parts)
set_target_properties(asker floor-larkspur batch-job threaded-service PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
install(TARGETS asker floor-larkspur batch-job threaded-service DESTINATION lib/nearwire)

foreach(source go/catalogue.go go/grpc.go go/main.go go/mesh.go go/protocols.go
               stock/Pages.java stock/fill.py stock/pages.js stock/pages.py stock/relay.js)
  configure_file(${source} ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/${source} COPYONLY)
endforeach()
foreach(source Service.java service.js)
  configure_file(services/${source} ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/${source} COPYONLY)
endforeach()
install(FILES services/Service.java services/service.js DESTINATION lib/nearwire)
install(DIRECTORY go stock DESTINATION lib/nearwire)
