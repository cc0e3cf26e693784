#include "larkspur/program.hpp"
#include "larkspur/tcp.hpp"

int main(int argc, char** argv) {
  return nearwire::larkspur::run_program(argc, argv, nearwire::larkspur::make_tcp_transport);
}
