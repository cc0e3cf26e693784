find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

add_library(larkspur_parts STATIC control.cpp histogram.cpp message.cpp plan.cpp program.cpp report.cpp service.cpp
                                  sockets.cpp tcp.cpp)
target_link_libraries(larkspur_parts PUBLIC nearwire_base nlohmann_json::nlohmann_json PRIVATE CLI11::CLI11)

add_executable(larkspur main.cpp)
target_link_libraries(larkspur PRIVATE larkspur_parts)
set_target_properties(larkspur PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
install(TARGETS larkspur DESTINATION lib/nearwire)
