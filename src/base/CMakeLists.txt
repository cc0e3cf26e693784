find_package(fmt REQUIRED)

add_library(nearwire_base STATIC files.cpp netns.cpp passing.cpp paths.cpp)
target_link_libraries(nearwire_base PUBLIC fmt::fmt)
target_link_libraries(nearwire_parts INTERFACE nearwire_base)
