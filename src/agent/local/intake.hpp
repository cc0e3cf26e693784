// Decides which processes may seek rings although they are not busy (guest/link/meeting.hpp).
//
// A process's desks, and the time in which it pays for both paths, take about 14 ms of CPU time. A host that
// starts hundreds of them under load cannot pay that at once. So the first few are let in at once, and the
// rest as idle cores pay for them. A crowd never repays it, so none of a crowd is let in.
// journal/cold-starts.md has the measurements.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "agent/common/scheduling.hpp"
#include "agent/placement/idle_meter.hpp"
#include "protocol/wire/home.hpp"
#include "protocol/wire/mailbox.hpp"

namespace nearwire::agent {

class Intake {
 public:
  using Vm = const void*;

  Intake(asio::io_context& loop, std::function<void()> crowd_settled);

  // The mailbox must stay until `remove`. A process that may have channels has been paid for.
  void add(Vm vm, wire::Mailbox& mailbox, bool may_have_channels);
  void remove(Vm vm, wire::Mailbox& mailbox);
  // At the end of an operator's switch. The process waits for its turn however busy it is, since all may be.
  void take_in_again(Vm vm, wire::Mailbox& mailbox);
  [[nodiscard]] bool is_let_in(Vm vm, wire::Mailbox& mailbox) const;

 private:
  struct Processes {
    std::set<wire::Mailbox*> let_in, waiting;

    [[nodiscard]] size_t size() const { return let_in.size() + waiting.size(); }
  };

  void hold(Vm vm, wire::Mailbox& mailbox);
  void count_in_crowd(const Processes& others, int change);
  void hold_all();
  void begin_pacing();
  void let_in_later();
  void let_in_paid();
  void earn(double per_second);

  std::function<void()> crowd_settled_;
  const wire::Cores cores_;
  std::map<Vm, Processes> vms_;
  std::deque<Vm> turns_;  // those with waiting processes
  int crowd_ = 0;         // how many processes count towards one
  bool is_crowded_ = false;
  double allowance_;  // in processes
  Clock::time_point earned_at_;
  std::optional<IdleMeter> meter_;  // while it is pacing
  asio::steady_timer pacing_;
  asio::steady_timer settling_;
};

}  // namespace nearwire::agent
