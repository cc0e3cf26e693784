add_executable(prepare-service main.cpp)
target_link_libraries(prepare-service PRIVATE nearwire_static_client nearwire_front_common)
set_target_properties(prepare-service PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
install(TARGETS prepare-service DESTINATION lib/nearwire)
