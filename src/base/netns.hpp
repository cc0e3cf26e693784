#pragma once

#include <utility>

#include "base/descriptor.hpp"

namespace nearwire::base {

// The calling thread's network namespace.
Descriptor current_netns();

// Keeps the calling thread in a network namespace while it lives. Sockets made meanwhile stay there for good.
class NetnsVisit {
 public:
  explicit NetnsVisit(int netns);
  NetnsVisit(const NetnsVisit&) = delete;
  NetnsVisit& operator=(const NetnsVisit&) = delete;
  ~NetnsVisit();

 private:
  Descriptor home_;
};

// Calls `function` inside the network namespace that the descriptor `netns` names, and returns its result.
template <typename Function>
auto in_netns(int netns, Function&& function) {
  const NetnsVisit visit(netns);
  return std::forward<Function>(function)();
}

}  // namespace nearwire::base
