find_package(tomlplusplus REQUIRED)

add_library(nearwire_advice STATIC advice.cpp kubernetes.cpp placement.cpp rules.cpp search.cpp settings.cpp
  workloads.cpp)
target_link_libraries(nearwire_advice PUBLIC nearwire_traffic PRIVATE nearwire_agent tomlplusplus::tomlplusplus)
target_link_libraries(nearwire_parts INTERFACE nearwire_advice)
