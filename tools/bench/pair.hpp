// One client and one server, in the first two VMs of a rig.
#pragma once

#include "bench/meter.hpp"

namespace nearwire::bench {

constexpr lab::Vm kServerVm{0};
constexpr lab::Vm kClientVm{1};
constexpr int kServerPort = 7401;
constexpr Seconds kStartAndEnd{60};  // the most that a program may take beside its timed work

// The asker's command, for either end.
Words asker(const Rig& rig, uint64_t seed, const Words& options);

// The asker in the client's VM. It has warmed up when this is made.
class Asking {
 public:
  Asking(const Rig& rig, const Words& command, Seconds window, size_t windows = 1);

  // Waits for the end of the current window.
  Figures measure();
  uint64_t verified_bytes() const { return verified_bytes_; }

 private:
  const Rig& rig_;
  Seconds window_;
  std::unique_ptr<Process> process_;
  std::optional<Meter> meter_;
  uint64_t verified_bytes_ = 0;
};

std::unique_ptr<Process> serve_redis(const Rig& rig);
// The asker's options for it: 50 connections that each get one 100-byte value at a time.
Words redis_options();

}  // namespace nearwire::bench
