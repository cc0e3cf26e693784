find_package(nlohmann_json REQUIRED)

add_library(nearwire_control STATIC client.cpp enrolments.cpp metrics.cpp places.cpp rates.cpp status.cpp)
target_link_libraries(nearwire_control PUBLIC nearwire_base nearwire_sockets nlohmann_json::nlohmann_json)
target_link_libraries(nearwire_parts INTERFACE nearwire_control)
