include(../support/pytest.cmake)

add_executable(static_echo peers/static_echo.cpp)
target_link_options(static_echo PRIVATE -static)

set(go_echo ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/go_http_echo)
add_custom_command(OUTPUT ${go_echo}
  COMMAND ${CMAKE_COMMAND} -E env CGO_ENABLED=0 GOCACHE=${CMAKE_BINARY_DIR}/go-cache
          go build -o ${go_echo} ${CMAKE_CURRENT_SOURCE_DIR}/peers/http_echo.go
  DEPENDS peers/http_echo.go)
add_custom_target(programs_go_echo ALL DEPENDS ${go_echo})

pkg_check_modules(grpc REQUIRED IMPORTED_TARGET grpc++ protobuf)
find_program(GRPC_PLUGIN grpc_cpp_plugin REQUIRED)
add_custom_command(OUTPUT echo.pb.cc echo.pb.h echo.grpc.pb.cc echo.grpc.pb.h
  COMMAND protoc -I ${CMAKE_CURRENT_SOURCE_DIR}/peers --cpp_out=. --grpc_out=.
          --plugin=protoc-gen-grpc=${GRPC_PLUGIN} echo.proto
  DEPENDS peers/echo.proto)
add_executable(grpc_echo peers/grpc_echo.cpp echo.pb.cc echo.grpc.pb.cc)
target_include_directories(grpc_echo SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(grpc_echo PRIVATE PkgConfig::grpc)

foreach(group IN ITEMS backends bulk hand_back holders idle_child passing peers reasons runtimes stores transfers web)
  add_pytest(programs.${group} test_${group}.py SELECT "not short_lived" PROCESSORS 2 TIMEOUT 1200)
endforeach()
# Until it is paired, a connection sends half a megabyte on TCP in each millisecond that either end or the
# agent waits for a core. Beside other tests, these would measure that wait.
add_pytest(programs.short_lived . SELECT short_lived TIMEOUT 1200)
set_quiet(programs.short_lived)
add_pytest(programs.recent_node test_recent_node.py PROCESSORS 2 TIMEOUT 1200)
add_pytest(programs.dotnet test_dotnet.py PROCESSORS 2 TIMEOUT 1200)
add_fixture(node "import test_recent_node\ntest_recent_node.recent_node()")
add_fixture(dotnet "import dotnet\nfor release in dotnet.RELEASES: dotnet.root_of(release)")
