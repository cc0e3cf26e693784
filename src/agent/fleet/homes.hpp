// Which hosts keep the record of an address, so that others can find its owner. It is pure.
//
// Hosts and addresses stand in one ring, in the order of a hash. An address's homes are the kCount hosts
// after it, and for each of those that is away, one more that works.
#pragma once

#include <vector>

#include "agent/fleet/record.hpp"

namespace nearwire::fleet {

class Homes {
 public:
  static constexpr size_t kCount = 8;

  enum class State {
    kNone,  // it is no home
    kAway,  // it is silent, or its agent does not answer
    kWorking,
  };

  // The places after the first, up to the last. That is the whole ring if they are equal.
  struct Arc {
    uint64_t after;
    uint64_t last;

    [[nodiscard]] bool contains(uint64_t place) const { return last - place <= last - after - 1; }
  };

  static uint64_t place_of(const Address& address);

  explicit Homes(const Endpoint& self) { set(self, State::kWorking); }

  void set(const Endpoint& host, State state);
  // In the ring's order.
  [[nodiscard]] std::vector<Endpoint> of(const Address& address) const;
  // Where the addresses are whose home `host` is when it works. No other's homes depend on its state.
  [[nodiscard]] Arc arc_of(const Endpoint& host) const;

 private:
  struct Home {
    uint64_t place;
    Endpoint host;
    bool works;
  };

  [[nodiscard]] size_t first_from(uint64_t place) const;

  std::vector<Home> ring_;
};

}  // namespace nearwire::fleet
