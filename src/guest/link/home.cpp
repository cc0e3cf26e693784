#include "guest/link/home.hpp"

#include <sched.h>

#include <bit>

#include "guest/link/session.hpp"
#include "guest/sys/front.hpp"
#include "guest/sys/lock.hpp"

namespace nearwire::guest {

// A thread whose affinity the guest has narrowed.
struct Resident {
  static constexpr int kNoSeat = -1;

  const HomeState* owner;  // null while the entry is free
  int thread;
  int seat;         // a core, or kNoSeat if it is at the process's home
  int64_t seen_at;  // when it last woke from a sleep for one ring, as of its last review
};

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
// A seated thread that has not slept for its ring during this time is idle or computing.
constexpr int64_t kLongestVacancy = 3 * kReviewInterval;

constinit struct {
  Lock lock;
  uint32_t resident_count;  // entries of `residents` that are in use
  uint32_t plan;            // the agent's, as last seen
  int64_t plan_seen_at;     // when that last changed
  int64_t away_until;
  int64_t absence;
  bool is_unconfined;  // `allowed` is the whole cpuset, and so must follow the cpuset's changes
  Cores allowed;       // the threads' affinity when they are away
  Cores taken;         // their affinity at home
  Resident residents[kMostResidents];
} household{};

constexpr Cores kEveryCore = [] {
  Cores cores;
  cores.words.fill(~uint64_t{0});
  return cores;
}();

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

void release(int thread, const Cores& taken) {
  change_policy(thread, SCHED_BATCH, SCHED_OTHER);
  const Cores present = affinity_of(thread);
  if (present == household.allowed && !household.is_unconfined) return;
  if (present != taken) {
    // Either an operator has set this affinity, or a new cpuset has cut the home down to it.
    const Cores cpuset = widen_to_cpuset(thread);
    if (present == cpuset) return;
    if (present != (taken & cpuset)) return static_cast<void>(set_affinity(thread, present));
  }
  set_affinity(thread, household.is_unconfined ? kEveryCore : household.allowed);
}

// It may be called without the lock.
bool is_resident(const HomeState& own) {
  return own.resident != nullptr && __atomic_load_n(&own.resident->owner, __ATOMIC_RELAXED) == &own;
}

bool has_seat(const Resident& resident) {
  return resident.seat != Resident::kNoSeat;
}

Cores cores_of(const Resident& resident) {
  return has_seat(resident) ? Cores::only(resident.seat) : household.taken;
}

template <typename IsChosen>
void release_if(IsChosen is_chosen) {
  if (household.resident_count == 0) return;
  Cores seats;
  bool has_home = false;
  for (Resident& resident : household.residents) {
    if (resident.owner == nullptr) continue;
    if (!is_chosen(resident)) {
      has_seat(resident) ? seats.add(resident.seat) : static_cast<void>(has_home = true);
      continue;
    }
    // If it has exited, its id may be another process's by now.
    if (sys(SYS_tgkill, sys(SYS_getpid), resident.thread, 0) == 0)
      release(resident.thread, cores_of(resident));
    resident.owner = nullptr;
    --household.resident_count;
  }
  mailbox->home.seats = seats;
  if (!has_home) mailbox->home.taken = household.taken = {};
}

void release_all() {
  release_if([](const Resident& /*resident*/) { return true; });
}

void release_self(const HomeState& own) {
  release_if([&own](const Resident& resident) { return resident.owner == &own; });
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

// To `cores`, which are the process's home or just the seat.
void move_in(HomeState& own, const Cores& cores, int seat, int64_t now) {
  const Cores present = affinity_of(0);
  if (present != household.allowed) {
    if (household.resident_count > 0 || present.empty()) return;
    adopt(present);
    return stay_away(now);
  }
  if (cores.empty() || !cores.lies_within(present) || household.resident_count == kMostResidents) return;
  if (sys(SYS_sched_getscheduler, 0) != SCHED_OTHER) return stay_away(now);
  own.resident = std::ranges::find(household.residents, nullptr, &Resident::owner);
  *own.resident = {&own, static_cast<int>(sys(SYS_gettid)), seat, now};
  ++household.resident_count;
  if (has_seat(*own.resident)) {
    mailbox->home.seats.add(seat);
  } else {
    mailbox->home.taken = household.taken = cores;
  }
  if (!set_affinity(0, cores)) return stay_away(now);
  change_policy(0, SCHED_OTHER, SCHED_BATCH);
}

// Whether an agent places the process, and the process may follow it. If not, it has left.
bool may_be_placed(int64_t now) {
  const uint32_t plan = mailbox->home.plan.load();
  if (plan != household.plan) household.plan_seen_at = now;
  household.plan = plan;
  if (plan == 0 || now - household.plan_seen_at > kAgentsSilence) return release_all(), false;
  return front::filter_allows_affinity() && process_barrier() != wire::Reason::kSeccomp;
}

void follow_plan(Thread& thread, int64_t now) {
  HomeState& own = thread.waits.home;
  if (!may_be_placed(now)) return;
  wire::Home& shared = mailbox->home;
  const uint32_t plan = household.plan;
  const bool is_new = std::exchange(own.plan, plan) != plan;
  if (is_resident(own)) own.resident->seen_at = thread.waits.seat.woke_at();
  if (!shared.seats.empty())
    release_if(
        [now](const Resident& each) { return has_seat(each) && now - each.seen_at > kLongestVacancy; });
  if (!is_new && is_resident(own)) return;

  // Someone else may have changed the thread's affinity. It is enough to look now and then.
  const bool looks = is_new && plan % kPlansBetweenLooks == 0;
  const Cores home = shared.cores;
  if (looks && is_resident(own) && affinity_of(0) != cores_of(*own.resident)) release_all();
  if (home != household.taken || shared.taken != household.taken)
    release_if([](const Resident& each) { return !has_seat(each); });
  if (!is_resident(own) && now >= household.away_until &&
      (looks || !home.empty() || household.allowed.empty()))
    move_in(own, home, Resident::kNoSeat, now);
  shared.allowed = household.allowed;
  shared.turns.store_release(shared.turns.load() + std::exchange(own.turns, 0));
  shared.plan_seen.store_release(plan);
}

void note_seat(HomeState& own) {
  own.is_seated = is_resident(own) && has_seat(*own.resident);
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
  if (delay >= kLateTurn && is_resident(own) && !own.is_seated && mailbox->home.is_overfull.load() == 0) {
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
  note_seat(own);
  household.lock.unlock();
}

void take_seat(Thread& thread, uint64_t number) {
  HomeState& own = thread.waits.home;
  const Locked locked(household.lock);
  const int64_t now = rough_now();
  if (household.allowed.empty()) follow_plan(thread, now);  // an exchange need not wait for the first review
  uint32_t count = 0;
  for (const uint64_t word : household.allowed.words) count += std::popcount(word);
  if (count < 2 || now < household.away_until || !may_be_placed(now)) return;
  uint32_t seat = 0;
  for (number %= count; !household.allowed.has(seat) || number-- > 0;) ++seat;
  release_self(own);
  move_in(own, Cores::only(seat), static_cast<int>(seat), now);
  note_seat(own);
}

void leave_seat(Thread& thread) {
  const Locked locked(household.lock);
  release_self(thread.waits.home);
  thread.waits.home.is_seated = false;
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
  std::ranges::fill(household.residents, Resident{});
}

}  // namespace nearwire::guest
