#include "front/common/sandbox.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <span>

#include "front/common/lines.hpp"
#include "front/common/system.hpp"
#include "guest/sys/front.hpp"

namespace nearwire::front {
namespace {

// A test compares these with the source.
constexpr short kGuestCalls[] = {
#include "front/common/guest_calls.inc"
};
constexpr short kAffinityCalls[] = {SYS_sched_getaffinity, SYS_sched_setaffinity, SYS_tgkill};

enum class Verdict : uint8_t { kUnknown, kKills, kKillsForAffinity, kAllows };
Verdict verdict;

// The parts of /proc/self/status that matter here.
struct Status {
  bool has_one_thread = false;
  bool may_have_filter = true;

  Status() {
    for (Lines lines("/proc/self/status"); lines.next();) {
      has_one_thread |= lines.text() == "Threads:\t1";
      may_have_filter &= lines.text() != "Seccomp:\t0";
    }
  }
};

// With arguments that the kernel rejects, since a filter acts first.
void try_calls(std::span<const short> numbers) {
  for (const long number : numbers) sys(number, number == SYS_socket ? AF_UNIX : -1, -1, -1, -1, -1, -1);
}

// The child sends no signal when it ends, runs no handler, and leaves no core file.
bool child_survives(bool with_affinity) {
  const uint64_t all = ~uint64_t{0};
  uint64_t mask = 0;
  sys(SYS_rt_sigprocmask, SIG_SETMASK, &all, &mask, sizeof mask);
  const long child = sys(SYS_clone, 0, 0, 0, 0, 0);
  if (child == 0) {
    sys(SYS_prctl, PR_SET_DUMPABLE, 0, 0, 0, 0);
    try_calls(kGuestCalls);
    if (with_affinity) try_calls(kAffinityCalls);
    sys(SYS_exit_group, 0);
  }
  int status = -1;
  if (child > 0) sys(SYS_wait4, child, &status, __WCLONE, nullptr);
  sys(SYS_rt_sigprocmask, SIG_SETMASK, &mask, nullptr, sizeof mask);
  return status == 0;
}

Verdict judge_filter() {
  if (verdict != Verdict::kUnknown) return verdict;
  if (!Status().may_have_filter || child_survives(true)) return verdict = Verdict::kAllows;
  return verdict = child_survives(false) ? Verdict::kKillsForAffinity : Verdict::kKills;
}

}  // namespace

bool has_one_thread() {
  const Status status;
  if (!status.may_have_filter) verdict = Verdict::kAllows;
  return status.has_one_thread;
}

bool filter_allows_guest() {
  return judge_filter() != Verdict::kKills;
}

bool filter_allows_affinity() {
  return verdict == Verdict::kAllows;
}

}  // namespace nearwire::front
