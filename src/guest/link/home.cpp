#include "guest/link/home.hpp"

#include <sched.h>

#include <bit>

#include "guest/link/session.hpp"
#include "guest/link/spin.hpp"
#include "guest/sys/front.hpp"
#include "guest/sys/lock.hpp"

namespace nearwire::guest {

namespace {

using wire::Cores;
using wire::kEveryCore;
using wire::Policy;

constexpr int64_t kReviewInterval = wire::Home::kReviewInterval;
// A process that lives or uses rings only briefly is not worth moving.
constexpr int64_t kFirstReview = 100 * kMillisecond;
constexpr int64_t kAgentsSilence = kSecond;
constexpr uint32_t kPlansBetweenLooks = 4;
// A thread keeps out for this many times the delay that made it step out. So homes delay a twentieth of its
// time at most, and a burst that comes again finds it free.
constexpr int64_t kAbsenceForDelay = 20;
// The process stays away for twice as long whenever it has to leave again within as long as it was away.
constexpr int64_t kShortestAbsence = 20 * kMillisecond;
constexpr int64_t kLongestAbsence = 2 * kSecond;
// A new thread takes 1 from the credit for births, and adds 2 if it goes on to use a ring. New threads share
// the home while the credit is over half of this. Others may be meant to compute side by side.
constexpr int kMostBirthCredit = 16;
// A seated thread that has not slept for its ring during this time is idle or computing.
constexpr int64_t kLongestVacancy = 3 * kReviewInterval;
// A thread has company for this long after another one's review.
constexpr int64_t kLongestCompany = 60 * kSecond;
// A process whose threads have used this many percent of its home since the last review needs more cores.
constexpr int64_t kCrampedPercent = 80;

constinit struct {
  Lock lock;
  bool has_residents;    // some thread may be at home or in a seat
  uint32_t stay;         // rises whenever `taken` changes
  int birth_credit;      // it changes without the lock, since a race loses only a little
  uint32_t plan;         // the agent's, as last seen
  int64_t plan_seen_at;  // when that last changed
  int64_t away_until;
  int64_t absence;
  const HomeState* reviewer;  // the last thread to review its home
  int64_t review_at;          // in ticks. Until then, a thread that is at home need not review it
  int64_t company_until;
  int64_t metered_at;
  int64_t cpu_time;  // the process's, at that time
  uint64_t default_slice;
  bool is_overfull;    // the agent's, as of the last review
  bool is_unconfined;  // `allowed` is the whole cpuset, and so must follow the cpuset's changes
  Cores allowed;       // the threads' affinity when they are away
  Cores taken;         // their affinity at home
} household{};

// Empty if the kernel refuses.
Cores affinity_of(int thread) {
  Cores cores;
  sys(SYS_sched_getaffinity, thread, sizeof cores, &cores);
  return cores;
}

bool set_affinity(int thread, const Cores& cores) {
  return sys(SYS_sched_setaffinity, thread, sizeof cores, &cores) == 0;
}

// SCHED_FIFO if the kernel refuses, which no home changes.
Policy policy_of(int thread) {
  Policy policy{.kind = SCHED_FIFO};
  sys(SYS_sched_getattr, thread, &policy, sizeof policy, 0);
  return policy;
}

void set_policy(int thread, Policy policy) {
  sys(SYS_sched_setattr, thread, &policy, 0);
}

// Whether leaving would give the calling thread this policy back. The kernel tells its default slice only by
// setting it.
bool is_default(const Policy& policy) {
  if (policy.kind != SCHED_OTHER || policy.flags != 0) return false;
  if (policy.slice == household.default_slice) return true;
  set_policy(0, {.niceness = policy.niceness});
  household.default_slice = policy_of(0).slice;
  if (policy.slice != household.default_slice) set_policy(0, policy);
  return policy.slice == household.default_slice;
}

// The kernel tells a thread's cpuset only by cutting a wider affinity down to it. The caller puts a narrower
// affinity back at once.
Cores widen_to_cpuset(int thread) {
  set_affinity(thread, kEveryCore);
  return affinity_of(thread);
}

void release(int thread, const Cores& taken) {
  if (Policy policy = policy_of(thread); policy.leave_home()) set_policy(thread, policy);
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
bool is_resident(const Thread& thread) {
  return __atomic_load_n(&thread.waits.home.placed_id, __ATOMIC_RELAXED) != 0;
}

bool has_seat(const Thread& resident) {
  return resident.waits.home.seat != HomeState::kNoSeat;
}

Cores cores_of(const Thread& resident) {
  return has_seat(resident) ? Cores::only(resident.waits.home.seat) : household.taken;
}

void set_taken(const Cores& cores) {
  if (cores != household.taken) household.stay = std::max(household.stay + 1, 1U);
  mailbox->home.taken = household.taken = cores;
}

template <typename IsChosen>
void release_if(IsChosen is_chosen) {
  if (!household.has_residents) return;
  Cores seats;
  bool has_home = false;
  for (Thread* thread = newest_thread(); thread != nullptr; thread = thread->older) {
    const int id = __atomic_load_n(&thread->waits.home.placed_id, __ATOMIC_RELAXED);
    if (id == 0 || !thread->is_taken) continue;
    if (!is_chosen(*thread)) {
      has_seat(*thread) ? seats.add(thread->waits.home.seat) : static_cast<void>(has_home = true);
      continue;
    }
    // If it has exited, its id may be another process's by now.
    if (sys(SYS_tgkill, sys(SYS_getpid), id, 0) == 0) release(id, cores_of(*thread));
    thread->waits.home.placed_id = 0;
  }
  mailbox->home.seats = seats;
  household.has_residents = has_home || !seats.empty();
  if (!has_home) set_taken({});
}

void release_all() {
  release_if([](const Thread& /*resident*/) { return true; });
}

void release_self(const Thread& thread) {
  if (is_resident(thread)) release_if([&thread](const Thread& resident) { return &resident == &thread; });
}

// For long enough that no signal's handler brings it back before the call that it is about to make.
void keep_out(Thread& thread) {
  release_self(thread);
  HomeState& own = thread.waits.home;
  if (own.review_at != 0) own.review_at = word(ticks_now() + to_ticks(kShortestAbsence));
}

void add_resident(Thread& thread, long id, int seat) {
  thread.waits.home.seat = static_cast<int16_t>(seat);
  thread.waits.home.placed_id = static_cast<int>(id);
  household.has_residents = true;
}

int add_birth_credit(int change) {
  const int credit = __atomic_load_n(&household.birth_credit, __ATOMIC_RELAXED) + change;
  __atomic_store_n(&household.birth_credit, std::clamp(credit, 0, kMostBirthCredit), __ATOMIC_RELAXED);
  return credit;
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
void move_in(Thread& thread, const Cores& cores, int seat, int64_t now) {
  const Cores present = affinity_of(0);
  if (present != household.allowed) {
    if (household.has_residents || present.empty()) return;
    adopt(present);
    return stay_away(now);
  }
  if (cores.empty() || !cores.lies_within(present)) return;
  if (!is_default(policy_of(0))) return stay_away(now);
  add_resident(thread, sys(SYS_gettid), seat);
  if (seat != HomeState::kNoSeat) {
    mailbox->home.seats.add(seat);
  } else {
    set_taken(cores);
  }
  if (!set_affinity(0, cores)) return stay_away(now);
  // A short slice would only cut up the batches of a full host, or of a seat's pair.
  const uint64_t slice = household.is_overfull || has_seat(thread) ? 0 : Policy::kSliceAtHome;
  // The call also writes the niceness, which someone may have changed while the move waited for its core.
  if (const Policy policy = policy_of(0); policy.kind == SCHED_OTHER)
    set_policy(0, {.kind = SCHED_BATCH, .flags = policy.flags, .niceness = policy.niceness, .slice = slice});
  // An agent that has ended the home meanwhile may have looked for this thread too soon.
  const wire::Home& shared = mailbox->home;
  if (shared.plan.load() == 0 || !cores.lies_within(has_seat(thread) ? shared.seats : shared.taken))
    release_all();
}

// Whether an agent places the process, and the process may follow it. If not, it has left.
bool may_be_placed(int64_t now) {
  if (!placement_is_allowed) return false;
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
  shared.reviews.store_release(shared.reviews.load() + 1);
  const uint32_t plan = household.plan;
  const bool is_new = std::exchange(own.plan, plan) != plan;
  if (!shared.seats.empty())
    release_if([now](const Thread& each) {
      return has_seat(each) && now - each.waits.seat.woke_at() > kLongestVacancy;
    });
  if (!is_new && is_resident(thread)) return;

  // Someone else may have changed the thread's affinity. It is enough to look now and then.
  const bool looks = is_new && plan % kPlansBetweenLooks == 0;
  const Cores home = shared.cores;
  if (looks && is_resident(thread) && affinity_of(0) != cores_of(thread)) release_all();
  const bool was_overfull = std::exchange(household.is_overfull, shared.is_overfull.load() != 0);
  if (home != household.taken || shared.taken != household.taken || household.is_overfull != was_overfull)
    release_if([](const Thread& each) { return !has_seat(each); });
  if (!is_resident(thread) && now >= household.away_until && own.turn_began_at >= own.away_until &&
      (looks || !home.empty() || household.allowed.empty()))
    move_in(thread, home, HomeState::kNoSeat, now);
  shared.allowed = household.allowed;
  shared.traits.store_release((own.has_company ? wire::Home::kThreaded : 0) |
                              (household.is_unconfined ? wire::Home::kUnconfined : 0));
  shared.turns.store_release(shared.turns.load() + std::exchange(own.turns, 0));
  shared.plan_seen.store_release(plan);
}

uint32_t count_of(const Cores& cores) {
  uint32_t count = 0;
  for (const uint64_t word : cores.words) count += std::popcount(word);
  return count;
}

void note_company(HomeState& own, int64_t now) {
  const HomeState* last = std::exchange(household.reviewer, &own);
  if (last != nullptr && last != &own) household.company_until = now + kLongestCompany;
  own.has_company = now < household.company_until;
}

// Whether the process has needed nearly all of its home since it was last asked. A late review earns no more
// room, since a process that computes beside others never gets the whole core.
bool is_cramped(int64_t now) {
  if (now - household.metered_at < kReviewInterval / 2) return false;
  const int64_t total = process_cpu_time();
  const int64_t time = std::min(now - std::exchange(household.metered_at, now), kReviewInterval);
  const int64_t room = time / 100 * count_of(household.taken);
  return total - std::exchange(household.cpu_time, total) > kCrampedPercent * room && room > 0 &&
         mailbox->home.is_overfull.load() == 0;
}

void note_seat(Thread& thread) {
  HomeState& own = thread.waits.home;
  own.is_seated = is_resident(thread) && has_seat(thread);
}

}  // namespace

void review_home(Thread& thread, int64_t delay) {
  HomeState& own = thread.waits.home;
  if (own.review_at == 0) {
    add_birth_credit(2);
    own.review_at = own.turn_began_at + word(to_ticks(kFirstReview));
    if (!is_resident(thread)) return;
  }
  // A late turn counts only if leaving could help. Otherwise the process would stay away from a machine that
  // is full, or slow to wake its cores, which is where a home gains most.
  const bool is_late =
      delay > 0 && is_resident(thread) && !own.is_seated && mailbox->home.is_overfull.load() == 0;
  if (own.has_company && is_resident(thread) && !own.is_seated)
    own.review_at = __atomic_load_n(&household.review_at, __ATOMIC_RELAXED);
  if ((!is_late && own.turn_began_at < own.review_at) || !household.lock.try_lock()) return;
  own.review_at = own.turn_began_at + word(to_ticks(kReviewInterval));
  __atomic_store_n(&household.review_at, own.review_at, __ATOMIC_RELAXED);
  const int64_t now = rough_now();
  note_company(own, now);
  if (is_late) {
    own.away_until = own.turn_began_at + std::min(kAbsenceForDelay * delay, word(to_ticks(kLongestAbsence)));
    release_self(thread);
  }
  if (own.has_company && !mailbox->home.cores.empty() && is_cramped(now)) stay_away(now);
  follow_plan(thread, now);
  note_seat(thread);
  household.lock.unlock();
}

void take_seat(Thread& thread, uint64_t number) {
  const Locked locked(household.lock);
  const int64_t now = rough_now();
  follow_plan(thread, now);  // an exchange need not wait for the first review
  const uint32_t count = count_of(household.allowed);
  if (count < 2 || now < household.away_until || !may_be_placed(now)) return;
  uint32_t seat = 0;
  for (number %= count; !household.allowed.has(seat) || number-- > 0;) ++seat;
  release_self(thread);
  move_in(thread, Cores::only(seat), static_cast<int>(seat), now);
  note_seat(thread);
}

void leave_seat(Thread& thread) {
  const Locked locked(household.lock);
  release_self(thread);
  thread.waits.home.is_seated = false;
}

void leave_home() {
  // The parent of a vfork left before it, and the ids here are not the child's to use.
  if (household.plan_seen_at == 0 || front::this_thread().in_vfork) return;
  const Locked locked(household.lock);
  stay_away(rough_now());
}

void leave_home_if_agent_is_silent() {
  if (household.plan_seen_at == 0 || front::this_thread().in_vfork) return;
  const Locked locked(household.lock);
  if (household.has_residents) may_be_placed(rough_now());
}

void step_out() {
  Thread& thread = front::this_thread();
  if (household.plan_seen_at == 0 || thread.in_vfork) return;
  const Locked locked(household.lock);
  keep_out(thread);
}

void before_new_thread(Thread& parent, Thread& child) {
  const bool may_share = add_birth_credit(-1) > kMostBirthCredit / 2;
  if (household.plan_seen_at == 0 || parent.in_vfork) return;
  // Another thread may be half-way through releasing this one.
  const Locked locked(household.lock);
  if (!is_resident(parent)) return;
  if (!may_share || has_seat(parent)) return keep_out(parent);
  // The child would inherit an operator's affinity, and could take that for a home.
  if (affinity_of(0) != household.taken) return keep_out(parent);
  child.waits.home.parent = &parent;
  child.waits.home.born_in = household.stay;
  child.waits.home.has_company = true;
}

// Either may be first. By the time that the parent comes, the record may be a third thread's.
void after_new_thread(const Thread& parent, Thread& child, int id) {
  const auto is_newborn = [&] {
    return __atomic_load_n(&child.waits.home.parent, __ATOMIC_ACQUIRE) == &parent;
  };
  if (!is_newborn()) return;
  const Locked locked(household.lock);
  if (!is_newborn()) return;
  // The agent clears its copy of `taken` before it lists the threads to release.
  if (child.waits.home.born_in == household.stay && mailbox->home.taken == household.taken) {
    add_resident(child, id, HomeState::kNoSeat);
  } else {
    release(id, affinity_of(id));
  }
  __atomic_store_n(&child.waits.home.parent, nullptr, __ATOMIC_RELEASE);
}

void in_new_thread(Thread& thread) {
  if (const Thread* parent = __atomic_load_n(&thread.waits.home.parent, __ATOMIC_ACQUIRE))
    after_new_thread(*parent, thread, thread.id);
}

void forget_home() {
  household.lock.forget_holder();
  if (household.plan_seen_at == 0) return;
  household.has_residents = false;
  household.plan = 0;
  household.taken = {};
  household.reviewer = nullptr;
  household.company_until = household.metered_at = 0;
  front::this_thread().waits.home.placed_id = 0;
}

}  // namespace nearwire::guest
