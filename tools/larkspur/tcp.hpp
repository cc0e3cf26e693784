#pragma once

#include <memory>

#include "larkspur/plan.hpp"
#include "larkspur/transport.hpp"

namespace nearwire::larkspur {

// Non-blocking sockets on one level-triggered epoll set, listening at the address of VM `index`.
std::unique_ptr<Transport> make_tcp_transport(const Topology& topology, size_t index);

}  // namespace nearwire::larkspur
