#pragma once

#include <functional>
#include <memory>

#include "larkspur/plan.hpp"
#include "larkspur/transport.hpp"

namespace nearwire::larkspur {

using MakeTransport = std::function<std::unique_ptr<Transport>(const Topology&, size_t index)>;

// The whole program, over the given transport. Returns its exit status.
int run_program(int argc, char** argv, const MakeTransport& make_transport);

}  // namespace nearwire::larkspur
