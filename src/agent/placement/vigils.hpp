// Wakes the monitor of each Go program whose one thread has been in the same turn at two looks in a row
// (protocol/wire/vigil.hpp).
#pragma once

#include <asio/steady_timer.hpp>
#include <span>
#include <vector>

#include "protocol/wire/vigil.hpp"

namespace nearwire::agent {

class Vigils {
 public:
  explicit Vigils(asio::io_context& loop) : timer_(loop) {}

  // Keeps these from now on, and no others. Each must stay mapped for that long, or until `drop`.
  void keep(std::span<wire::Vigil* const> wanted);
  void drop(wire::Vigil& shared);

 private:
  struct Kept {
    wire::Vigil* shared = nullptr;
    uint32_t turn = 0;  // at the last look
    bool has_alarmed = false;
  };

  void await_look();
  static void look(Kept& vigil);

  asio::steady_timer timer_;
  std::vector<Kept> kept_;
};

}  // namespace nearwire::agent
