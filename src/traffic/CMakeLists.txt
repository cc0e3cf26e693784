find_package(nlohmann_json REQUIRED)

add_library(nearwire_traffic STATIC gather.cpp merge.cpp metrics.cpp services.cpp view.cpp)
target_link_libraries(nearwire_traffic PUBLIC nearwire_control nlohmann_json::nlohmann_json)
target_link_libraries(nearwire_parts INTERFACE nearwire_traffic)
