#include "guest/link/home.hpp"

#include <sched.h>

#include "guest/link/session.hpp"
#include "guest/sys/front.hpp"
#include "guest/sys/lock.hpp"

namespace nearwire::guest {
namespace {

using wire::Cores;

constexpr int64_t kReviewInterval = 10 * kMillisecond;
// A process that lives or uses rings only briefly is not worth moving.
constexpr int64_t kFirstReview = 100 * kMillisecond;
constexpr int64_t kAgentsSilence = kSecond;
constexpr uint32_t kPlansBetweenLooks = 4;
// A late turn adds this to a thread's lateness, or twice this if it is twice as late. Any other takes 1 away.
// So the process leaves after a few late turns in a row, but not for one stall of the whole machine.
constexpr uint32_t kLatenessOfATurn = 4;
constexpr uint32_t kMostLateness = 20;
// The process stays away for twice as long whenever it has to leave again within as long as it was away.
constexpr int64_t kShortestAbsence = 20 * kMillisecond;
constexpr int64_t kLongestAbsence = 2 * kSecond;
// Further threads run wherever the kernel puts them.
constexpr uint32_t kMostResidents = 64;

constinit struct {
  Lock lock;
  uint32_t stay;            // counts the times that the process has left
  uint32_t resident_count;  // threads that are at home
  uint32_t plan;            // the agent's, as last seen
  int64_t plan_seen_at;     // when that last changed
  int64_t away_until;
  int64_t absence;
  bool is_unconfined;  // `allowed` is the whole cpuset, and so must follow the cpuset's changes
  Cores allowed;       // the threads' affinity when they are away
  Cores taken;         // their affinity at home
  int residents[kMostResidents];
} household{};

constexpr Cores kEveryCore = [] {
  Cores cores;
  cores.words.fill(~uint64_t{0});
  return cores;
}();

bool is_resident(const Thread& thread) {
  return thread.waits.home.stay == household.stay + 1;
}

// Empty if the kernel refuses.
Cores affinity_of(int thread) {
  Cores cores;
  sys(SYS_sched_getaffinity, thread, sizeof cores, &cores);
  return cores;
}

bool set_affinity(int thread, const Cores& cores) {
  return sys(SYS_sched_setaffinity, thread, sizeof cores, &cores) == 0;
}

void change_policy(int thread, int from, int to) {
  const sched_param no_priority{};
  if (sys(SYS_sched_getscheduler, thread) == from) sys(SYS_sched_setscheduler, thread, to, &no_priority);
}

// The kernel tells a thread's cpuset only by cutting a wider affinity down to it. The caller puts a narrower
// affinity back at once.
Cores widen_to_cpuset(int thread) {
  set_affinity(thread, kEveryCore);
  return affinity_of(thread);
}

void release(int thread) {
  change_policy(thread, SCHED_BATCH, SCHED_OTHER);
  const Cores present = affinity_of(thread);
  if (present == household.allowed && !household.is_unconfined) return;
  if (present != household.taken) {
    // Either an operator has set this affinity, or a new cpuset has cut the home down to it.
    const Cores cpuset = widen_to_cpuset(thread);
    if (present == cpuset) return;
    if (present != (household.taken & cpuset)) return static_cast<void>(set_affinity(thread, present));
  }
  set_affinity(thread, household.is_unconfined ? kEveryCore : household.allowed);
}

void release_all() {
  if (household.resident_count == 0) return;
  const long process = sys(SYS_getpid);
  for (; household.resident_count > 0; --household.resident_count) {
    const int thread = household.residents[household.resident_count - 1];
    // If it has exited, its id may be another process's by now.
    if (sys(SYS_tgkill, process, thread, 0) == 0) release(thread);
  }
  ++household.stay;
  mailbox->home.taken = household.taken = {};
}

void stay_away(int64_t now) {
  release_all();
  if (now >= household.away_until) {
    const bool again = now < household.away_until + household.absence;
    household.absence = again ? std::min(2 * household.absence, kLongestAbsence) : kShortestAbsence;
  }
  household.away_until = now + household.absence;
}

// The calling thread's affinity becomes the one from which homes are chosen.
void adopt(const Cores& present) {
  household.is_unconfined = widen_to_cpuset(0) == present;
  if (!household.is_unconfined) set_affinity(0, present);
  household.allowed = present;
}

void move_in(Thread& thread, const Cores& home, int64_t now) {
  const Cores present = affinity_of(0);
  if (present != household.allowed) {
    if (household.resident_count > 0 || present.empty()) return;
    adopt(present);
    return stay_away(now);
  }
  if (home.empty() || !home.lies_within(present) || household.resident_count == kMostResidents) return;
  if (sys(SYS_sched_getscheduler, 0) != SCHED_OTHER) return stay_away(now);
  mailbox->home.taken = household.taken = home;
  if (!set_affinity(0, home)) return stay_away(now);
  change_policy(0, SCHED_OTHER, SCHED_BATCH);
  household.residents[household.resident_count++] = static_cast<int>(sys(SYS_gettid));
  thread.waits.home.stay = household.stay + 1;
}

void follow_plan(Thread& thread, int64_t now) {
  wire::Home& shared = mailbox->home;
  const uint32_t plan = shared.plan.load();
  if (plan != household.plan) household.plan_seen_at = now;
  household.plan = plan;
  if (plan == 0 || now - household.plan_seen_at > kAgentsSilence) return release_all();
  if (!front::filter_allows_affinity() || process_barrier() == wire::Reason::kSeccomp) return;
  const bool is_new = std::exchange(thread.waits.home.plan, plan) != plan;
  if (!is_new && is_resident(thread)) return;

  // Someone else may have changed the thread's affinity. It is enough to look now and then.
  const bool looks = is_new && plan % kPlansBetweenLooks == 0;
  const Cores home = shared.cores;
  if (home != household.taken || shared.taken != household.taken ||
      (looks && is_resident(thread) && affinity_of(0) != home)) {
    release_all();
  }
  if (!is_resident(thread) && now >= household.away_until &&
      (looks || !home.empty() || household.allowed.empty()))
    move_in(thread, home, now);
  shared.allowed = household.allowed;
  shared.turns.store_release(shared.turns.load() + std::exchange(thread.waits.home.turns, 0));
  shared.plan_seen.store_release(plan);
}

}  // namespace

void review_home(Thread& thread, uint64_t delay) {
  HomeState& own = thread.waits.home;
  if (own.review_at == 0) {
    own.review_at = own.turn_began_at + word(to_ticks(kFirstReview));
    return;
  }
  // A late turn counts only if leaving could help. Otherwise the process would stay away from a machine that
  // is full, or slow to wake its cores, which is where a home gains most.
  if (delay >= kLateTurn && is_resident(thread) && mailbox->home.is_overfull.load() == 0) {
    own.lateness += kLatenessOfATurn * std::min<uint64_t>(delay / kLateTurn, 2);
  } else if (own.lateness > 0) {
    --own.lateness;
  }
  const bool is_too_late = own.lateness >= kMostLateness;
  if ((!is_too_late && own.turn_began_at < own.review_at) || !household.lock.try_lock()) return;
  own.review_at = own.turn_began_at + word(to_ticks(kReviewInterval));
  const int64_t now = rough_now();
  if (is_too_late) {
    own.lateness = kMostLateness / 2;
    stay_away(now);
  }
  follow_plan(thread, now);
  household.lock.unlock();
}

void leave_home() {
  // The parent of a vfork left before it, and the ids here are not the child's to use.
  if (household.plan_seen_at == 0 || front::this_thread().in_vfork) return;
  const Locked locked(household.lock);
  stay_away(rough_now());
}

void forget_home() {
  if (household.plan_seen_at == 0) return;
  household.lock.forget_holder();
  household.resident_count = household.plan = 0;
  household.taken = {};
  ++household.stay;
}

}  // namespace nearwire::guest
