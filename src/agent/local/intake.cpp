#include "agent/local/intake.hpp"

#include <sched.h>

#include <algorithm>
#include <utility>

#include "base/log.hpp"

namespace nearwire::agent {
namespace {

// No few VMs can keep others on TCP: one counts for so many processes at most, and fewer VMs never wait.
constexpr size_t kMostOfOneVm = 64;
constexpr size_t kFewestVms = 8;
constexpr int kCrowd = 1024;
// Those that were let in before a crowd have this long to show that they are busy.
constexpr std::chrono::seconds kSettling{5};

constexpr double kAtOnce = 64;
// Processes a second. A host at its peak is always full, and must still get its rings.
constexpr double kForEachCore = 4;
constexpr double kForEachIdleCore = 200;
constexpr double kKeptIdle = 0.2;  // of the cores
constexpr std::chrono::milliseconds kTick{100};

// For wire::Mailbox::busy_from.
constexpr uint32_t kBusyWhileWaiting = 512;
constexpr uint32_t kBusyInCrowd = 2048;

wire::Cores own_cores() {
  wire::Cores cores;
  sched_getaffinity(0, sizeof cores, reinterpret_cast<cpu_set_t*>(&cores));
  return cores;
}

int count_of(const wire::Cores& cores) {
  return CPU_COUNT(reinterpret_cast<const cpu_set_t*>(&cores));
}

}  // namespace

Intake::Intake(asio::io_context& loop, std::function<void()> crowd_settled)
    : crowd_settled_(std::move(crowd_settled)),
      cores_(own_cores()),
      allowance_(kAtOnce),
      pacing_(loop),
      settling_(loop) {}

void Intake::add(Vm vm, wire::Mailbox& mailbox, bool may_have_channels) {
  Processes& processes = vms_[vm];
  count_in_crowd(processes, 1);
  if (!meter_) earn(kAtOnce);
  const bool is_free = may_have_channels || vms_.size() < kFewestVms;
  if (is_crowded_ || (!is_free && (meter_ || allowance_ < 1))) return hold(vm, mailbox);
  if (!may_have_channels) allowance_ = std::max(allowance_ - 1, 0.0);
  processes.let_in.insert(&mailbox);
  mailbox.busy_from.store(0);
}

void Intake::remove(Vm vm, wire::Mailbox& mailbox) {
  const auto found = vms_.find(vm);
  if (found == vms_.end()) return;
  Processes& processes = found->second;
  if (processes.let_in.erase(&mailbox) + processes.waiting.erase(&mailbox) == 0) return;
  if (processes.waiting.empty()) std::erase(turns_, vm);
  count_in_crowd(processes, -1);
  if (processes.size() == 0) vms_.erase(vm);
}

void Intake::take_in_again(Vm vm, wire::Mailbox& mailbox) {
  remove(vm, mailbox);
  add(vm, mailbox, false);
  if (!is_crowded_ && !is_let_in(vm, mailbox)) mailbox.busy_from.store(UINT32_MAX);
}

bool Intake::is_let_in(Vm vm, wire::Mailbox& mailbox) const {
  const auto found = vms_.find(vm);
  return found != vms_.end() && found->second.let_in.contains(&mailbox);
}

void Intake::hold(Vm vm, wire::Mailbox& mailbox) {
  std::set<wire::Mailbox*>& waiting = vms_.at(vm).waiting;
  if (waiting.empty()) turns_.push_back(vm);
  waiting.insert(&mailbox);
  mailbox.busy_from.store(is_crowded_ ? kBusyInCrowd : kBusyWhileWaiting);
  begin_pacing();
}

void Intake::count_in_crowd(const Processes& others, int change) {
  if (others.size() < kMostOfOneVm) crowd_ += change;
  if (is_crowded_ ? crowd_ > kCrowd / 4 * 3 : crowd_ < kCrowd) return;
  is_crowded_ = !is_crowded_;
  log::info(is_crowded_ ? "crowd_began" : "crowd_ended", {{"processes", crowd_}});
  for (const auto& [vm, processes] : vms_) {
    for (wire::Mailbox* mailbox : processes.waiting)
      mailbox->busy_from.store(is_crowded_ ? kBusyInCrowd : kBusyWhileWaiting);
  }
  if (!is_crowded_) return begin_pacing();
  settling_.expires_after(kSettling);
  settling_.async_wait([this](std::error_code cancelled) {
    if (!cancelled && is_crowded_) hold_all();
  });
}

void Intake::hold_all() {
  for (auto& [vm, processes] : vms_) {
    for (wire::Mailbox* mailbox : std::exchange(processes.let_in, {})) hold(vm, *mailbox);
  }
  crowd_settled_();
}

void Intake::begin_pacing() {
  if (meter_ || is_crowded_) return;
  meter_.emplace().measure();
  earned_at_ = Clock::now();
  let_in_later();
}

void Intake::let_in_later() {
  pacing_.expires_after(kTick);
  pacing_.async_wait([this](std::error_code cancelled) {
    if (cancelled) return;
    if (!is_crowded_) let_in_paid();
    is_crowded_ || turns_.empty() ? meter_.reset() : let_in_later();
  });
}

// A VM's processes go together, since a channel's founding gives desks to all that have asked.
void Intake::let_in_paid() {
  const std::vector<double>& shares = meter_.value().measure();
  double idle = -kKeptIdle * count_of(cores_);
  for (uint32_t core = 0; core < shares.size(); ++core) idle += cores_.has(core) ? shares[core] : 0;
  earn(kForEachCore * count_of(cores_) + kForEachIdleCore * std::max(idle, 0.0));
  for (; !turns_.empty() && allowance_ > 0; turns_.pop_front()) {
    Processes& processes = vms_.at(turns_.front());
    allowance_ -= static_cast<double>(std::min(processes.waiting.size(), kMostOfOneVm));
    for (wire::Mailbox* mailbox : processes.waiting) {
      mailbox->busy_from.store(0);
      mailbox->notices.fetch_or(wire::Mailbox::kArrivals);  // so that its quiet sockets seek slots again
    }
    processes.let_in.merge(processes.waiting);
  }
}

void Intake::earn(double per_second) {
  const Clock::time_point now = Clock::now();
  const std::chrono::duration<double> elapsed = now - std::exchange(earned_at_, now);
  allowance_ = std::min(allowance_ + elapsed.count() * per_second, std::max(kAtOnce, per_second / 4));
}

}  // namespace nearwire::agent
