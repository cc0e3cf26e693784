// The sockets of one VM on which a recall's errand may still be at work. It ends by taking wire::kRingsMark
// off, so none of them may get another slot, whose mark that would be.
#pragma once

#include <functional>
#include <memory>
#include <unordered_map>
#include <vector>

#include "agent/channels/slot_end.hpp"
#include "agent/common/barrier.hpp"

namespace nearwire::agent {

class RecalledSockets {
 public:
  // They count until `errand` is over.
  void add(const std::vector<SlotEnd>& ends, Barrier& errand) {
    for (const SlotEnd& end : ends) ++(*sockets_)[end.cookie].errands;
    errand.then([sockets = sockets_, ends] {
      for (const SlotEnd& end : ends) {
        if (--sockets->at(end.cookie).errands > 0) continue;
        if (const auto done = sockets->extract(end.cookie); done.mapped().then) done.mapped().then();
      }
    });
  }

  [[nodiscard]] bool contains(uint64_t cookie) const { return sockets_->contains(cookie); }
  // For one that it contains. `then` takes the place of any earlier one.
  void when_over(uint64_t cookie, std::function<void()> then) { sockets_->at(cookie).then = std::move(then); }

 private:
  struct Socket {
    int errands = 0;
    std::function<void()> then;
  };
  using Sockets = std::unordered_map<uint64_t, Socket>;  // by cookie

  std::shared_ptr<Sockets> sockets_ = std::make_shared<Sockets>();
};

}  // namespace nearwire::agent
