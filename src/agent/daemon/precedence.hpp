// When the worker's session outweighs the VMs' programs.
//
// It must while the worker is short of CPU, or crashes are reported late and connections stay on TCP. But the
// scheduler moves other work away from so heavy a session's core, however little it runs, and a full host
// then loses a core or more.
#pragma once

#include "agent/common/scheduling.hpp"

namespace nearwire::agent {

inline constexpr int kWorkersNiceness = -15;  // ahead of the VMs, and behind the thread that detects crashes

// Begins just after base::take_precedence, and keeps that weight for a moment, since recovery is much work.
class Precedence {
 public:
  // At each heartbeat: how late that is, and how many commands about running VMs came since the last.
  void review(Clock::duration lateness, uint64_t commands);
  // Between heartbeats: work that was ready has waited so long.
  void note_delay(Clock::duration delay);

 private:
  void hold_for(Clock::duration time);

  bool is_taken_ = true;
  Clock::time_point until_;
};

}  // namespace nearwire::agent
