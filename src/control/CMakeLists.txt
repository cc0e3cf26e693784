find_package(nlohmann_json REQUIRED)

add_library(nearwire_control STATIC checkpoint.cpp client.cpp enrolments.cpp families.cpp fields.cpp metrics.cpp
            places.cpp rates.cpp status.cpp)
target_link_libraries(nearwire_control PUBLIC nearwire_base nearwire_sockets nlohmann_json::nlohmann_json)
target_link_libraries(nearwire_parts INTERFACE nearwire_control)

# For static programs, which cannot link the shared libraries of the parts above.
find_package(fmt REQUIRED)
add_library(nearwire_static_client STATIC checkpoint.cpp client.cpp enrolments.cpp fields.cpp places.cpp
  ../base/files.cpp ../base/netns.cpp ../base/passing.cpp ../base/paths.cpp
  ../sockets/flow.cpp ../sockets/namespaces.cpp)
target_link_libraries(nearwire_static_client PUBLIC fmt::fmt-header-only nlohmann_json::nlohmann_json)
target_link_options(nearwire_static_client INTERFACE -static-pie LINKER:--gc-sections)
