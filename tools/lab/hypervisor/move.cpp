#include "lab/hypervisor/move.hpp"

#include "base/error.hpp"
#include "lab/agents.hpp"
#include "lab/hypervisor/checkpoint.hpp"
#include "lab/hypervisor/parting.hpp"
#include "lab/network.hpp"

namespace nearwire::lab {
namespace {

using namespace std::chrono_literals;

// How long a frozen VM waits for its new agent, so that it can return to rings as soon as it runs.
constexpr auto kArrivalPatience = 50ms;

double milliseconds_since(Clock::time_point start) {
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

template <typename Step>
double timed(const Step& step) {
  const Clock::time_point start = Clock::now();
  step();
  return milliseconds_since(start);
}

// Telling an agent can be repeated, so a failure only means that it is to be tried again.
template <typename Call>
bool succeeds(const Call& call) {
  try {
    call();
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace

void Move::begin(Host to) {
  Host from{};
  {
    const Lock lock = lab_.lock(vm_);
    VmRecord record = lab_.running(vm_);
    lab_.running(to);
    from = Host{record.host};
    report_.vm = vm_.name();
    report_.from = from.name();
    report_.to = to.name();
    if (from == to) return;
    record.origin = from.number;
    ++record.moves;
    lab_.save(vm_, record);
  }
  if (options_.criu) {
    frozen_at_ = Clock::now();
    report_.copy_ms = timed([&] { dump_and_restore(lab_, vm_, from, to); });
    succeeds([&] { Agent(lab_, from, 1s).lift_fence(vm_); });  // one that is away has none
  } else {
    seal_and_part(from, to);
  }
  if (options_.blackout_ms > 0) black_out();
  report_.link_ms = timed([&] { commit(from, to); });
}

void Move::seal_and_part(Host from, Host to) {
  if (options_.freeze_first) freeze();
  report_.depart_ms = timed([&] { Agent(lab_, from).depart(vm_, to); });
  if (options_.freeze_first) {
    report_.nearwire_ms = report_.depart_ms;
  } else {
    freeze();
  }
  {
    const Lock lock = lab_.lock(vm_);  // parting thaws the cgroup, which must not undo a crash's freeze
    lab_.running(vm_);
    report_.copy_ms = timed([&] { static_cast<Parted&>(report_) = part_memory(cgroup_); });
  }
}

void Move::freeze() {
  frozen_at_ = Clock::now();
  report_.freeze_ms = timed([&] { cgroup_.freeze(); });
}

void Move::black_out() const {
  {
    const Lock lock = lab_.lock(vm_);
    lab_.running(vm_);
    network::cut(lab_, vm_);
  }
  wait_until(std::chrono::milliseconds(options_.blackout_ms), [&] { return !lab_.record(vm_).moving(); });
}

void Move::commit(Host from, Host to) {
  const Lock lock = lab_.lock(vm_);
  const Lock first = lab_.lock(Host{std::min(from.number, to.number)});
  const Lock second = lab_.lock(Host{std::max(from.number, to.number)});
  VmRecord record = lab_.running(vm_);
  lab_.running(from);
  lab_.running(to);
  network::connect(lab_, vm_, to, !record.paused);
  record.host = to.number;
  lab_.save(vm_, record);
  linked_ = true;
}

void Move::resume() {
  const VmRecord record = lab_.record(vm_);
  if (std::exchange(resumed_, true) || !record.moving()) return;
  const Host host{record.host};
  if (options_.delay_events_ms == 0) {
    report_.arrive_ms = timed([&] {
      arrived_ = succeeds([&] { Agent(lab_, host, kArrivalPatience).arrive(vm_, record.incarnation); });
    });
    report_.nearwire_ms += report_.arrive_ms;
  }
  const Lock lock = lab_.lock(vm_);
  // If either host is crashing, the VM is about to be killed, and must stay as it is.
  const Lock first = lab_.lock(Host{std::min(record.origin, record.host)});
  const Lock second =
      record.origin != record.host ? lab_.lock(Host{std::max(record.origin, record.host)}) : Lock();
  if (!lab_.record(vm_).moving() || lab_.record(host).state == State::kCrashed ||
      lab_.record(Host{record.origin}).state == State::kCrashed) {
    return;
  }
  if (!linked_) network::connect(lab_, vm_, host, !record.paused);
  if (!record.paused) cgroup_.thaw();
  report_.pause_ms = milliseconds_since(frozen_at_);
  arrival_due_ = Clock::now() + std::chrono::milliseconds(options_.delay_events_ms);
}

bool Move::settle(Clock::duration patience) {
  resume();
  const auto over = [&] { return !lab_.record(vm_).moving(); };
  wait_until(arrival_due_ - Clock::now(), over);
  return wait_until(patience, [&] {
    if (over()) return true;
    if (!tell_agents(lab_.record(vm_))) return false;
    const Lock lock = lab_.lock(vm_);
    VmRecord record = lab_.record(vm_);
    record.origin = -1;
    lab_.save(vm_, record);
    return true;
  });
}

bool Move::tell_agents(const VmRecord& record) {
  return succeeds([&] {
    if (!arrived_) {
      report_.arrive_ms += timed([&] { Agent(lab_, Host{record.host}, 1s).arrive(vm_, record.incarnation); });
      arrived_ = true;
    }
    const Host origin{record.origin};
    if (record.moving() && origin.number != record.host && lab_.record(origin).state == State::kRunning) {
      Agent(lab_, origin, 1s).remove(vm_);
    }
  });
}

}  // namespace nearwire::lab
