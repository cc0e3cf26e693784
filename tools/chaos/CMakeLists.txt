find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(Threads REQUIRED)
pkg_check_modules(deflate REQUIRED IMPORTED_TARGET libdeflate)

add_library(nearwire_chaos_record STATIC conversation.cpp ledger.cpp record.cpp script.cpp timeline.cpp)
target_link_libraries(nearwire_chaos_record PUBLIC nearwire_base nlohmann_json::nlohmann_json Threads::Threads
                                            PRIVATE CLI11::CLI11 PkgConfig::deflate)

add_library(nearwire_chaos_judge STATIC evidence.cpp judge.cpp judge_end.cpp judge_rings.cpp silences.cpp)
target_link_libraries(nearwire_chaos_judge PUBLIC nearwire_chaos_record)

add_executable(chaos-stream hand_overs.cpp stream.cpp stream_events.cpp stream_main.cpp stream_threads.cpp)
target_link_libraries(chaos-stream PRIVATE nearwire_chaos_record)

add_executable(chaos-check check_main.cpp)
target_link_libraries(chaos-check PRIVATE nearwire_chaos_judge CLI11::CLI11)

set_target_properties(chaos-stream chaos-check PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
install(TARGETS chaos-stream chaos-check DESTINATION lib/nearwire)

add_library(nearwire_chaos STATIC census.cpp confinement.cpp havoc.cpp havoc_hosts.cpp havoc_surroundings.cpp
                                  process_ids.cpp run.cpp stalls.cpp workload.cpp workload_larkspur.cpp)
target_link_libraries(nearwire_chaos PUBLIC nearwire_chaos_record nearwire_lab nearwire_sockets)
target_link_libraries(nearwire_lab_parts INTERFACE nearwire_chaos)
