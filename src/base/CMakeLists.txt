find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)

add_library(nearwire_base STATIC files.cpp jobs.cpp log.cpp mounts.cpp netns.cpp passing.cpp
            paths.cpp precedence.cpp standstill.cpp table.cpp)
target_link_libraries(nearwire_base PUBLIC fmt::fmt nlohmann_json::nlohmann_json PRIVATE spdlog::spdlog)
target_link_libraries(nearwire_parts INTERFACE nearwire_base)
