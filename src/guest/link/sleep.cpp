#include "guest/link/sleep.hpp"

#include <sys/epoll.h>

#include <span>

#include "guest/link/hang_up.hpp"
#include "guest/link/home.hpp"
#include "guest/link/mailbox.hpp"
#include "guest/sys/descriptors.hpp"
#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {

// Sleepers that have the same companions, and need no timer. It changes under `companies_lock`.
struct Company {
  void add(RingSleep& sleep);
  void remove(RingSleep& sleep);
  // Returns the ring on which that member sleeps, or null if it has been woken.
  channel::Ring* name_lookout();
  // Null once none is left to dismiss.
  channel::Ring* dismiss_one();

  RingSleep* newest;
  RingSleep* oldest;
  RingSleep* next_to_dismiss;  // and then all older ones
  Companions companions;
};

namespace {

using channel::kSleepsOnBell;
using channel::kSleepsOnFutex;

// The lock keeps the ear open while it is read. It is taken last of all.
Lock ear_lock;
int ear = -1;

constinit Lock companies_lock;
int lookouts;
// The tick at which the latest of them was named, or 0 if there is none.
Atomic<uint64_t> lookout_named_at;
// The first is for threads with no companions that have slept for longer than kHearing, or expect to. It has
// a lookout if it has members and no other company has one.
constinit Company companies[5]{};
constexpr Company& long_sleepers = companies[0];

// Those that are in the kernel's poll on their companions. No other member would notice if one slept on.
Atomic<uint32_t> polling_lookouts;

void have_lookouts_poll_again() {
  if (polling_lookouts.load() != 0) BellSet::wake_all_unlocked();
}

// Null if all are taken.
Company* company_for(const Companions& companions) {
  Company* vacant = nullptr;
  for (Company& company : std::span(companies).subspan(1)) {
    if (company.companions == companions) return &company;
    if (vacant == nullptr && company.newest == nullptr) vacant = &company;
  }
  if (vacant != nullptr) vacant->companions = companions;
  return vacant;
}

// Then a short sleep can do without its timer. Under any other lookout, busy threads would pass the job
// round.
bool has_steady_lookout(uint64_t now) {
  const uint64_t named_at = lookout_named_at.load();
  return named_at != 0 && named_at + to_ticks(kHearing) < now;
}

// Returns the value to wait on, which no other thread can bring about, since it has this one's number.
// Otherwise a second sleeper on the ring could restore it between a wake-up and this thread's futex call.
uint32_t request_futex(channel::Ring& ring) {
  constexpr int kMostTries = 16;  // against a peer that keeps changing the word
  constexpr uint32_t kOthers = kSleepsOnBell | channel::Ring::kNudged;
  const uint32_t own = kSleepsOnFutex | (thread_number() << 2 & ~kOthers);
  uint32_t word = ring.sleeping.load();
  for (int tries = 0; tries < kMostTries; ++tries) {
    if (ring.sleeping.compare_exchange(word, (word & kOthers) | own)) return (word & kOthers) | own;
  }
  return request_wake(ring, own);
}

// A request for the bell must stay. A successor may make one before its predecessor gets here. There may be
// sleepers with no request: a writer can be frozen between claiming it and waking them.
void wake_all_on(channel::Ring& ring) {
  ring.sleeping.fetch_and(kSleepsOnBell);
  wake_futex(ring);
}

}  // namespace

Atomic<uint16_t> KernelNews::ears_closed;
Atomic<int64_t> kernel_heard_at;

int open_ear() {
  const Locked locked(ear_lock);
  if (ear < 0) ear = make_private(open_own(SYS_epoll_create1, EPOLL_CLOEXEC));
  return ear;
}

void close_ear() {
  const Locked locked(ear_lock);
  if (ear < 0) return;
  close_private(ear);
  KernelNews::ears_closed.store((KernelNews::ears_closed.load() + 1) % UINT16_MAX);
}

// A stale registration can only set news that is not there.
bool KernelNews::register_in(int set, int descriptor) {
  epoll_event event{EPOLLIN | EPOLLRDHUP | EPOLLPRI | EPOLLET, {.ptr = this}};
  return sys(SYS_epoll_ctl, set, EPOLL_CTL_ADD, descriptor, &event) == 0 ||
         sys(SYS_epoll_ctl, set, EPOLL_CTL_MOD, descriptor, &event) == 0;
}

bool KernelNews::join_ear(const int& descriptor, channel::Ring& incoming) {
  const Locked locked(process_lock);
  incoming_.store(&incoming);
  if (!register_in(open_ear(), descriptor)) return false;
  ear_number_.store(ears_closed.load() + 1);
  kernel_heard_at.store(0);  // it may have had news already
  return true;
}

void KernelNews::leave_ear(int descriptor) {
  if (ear_number_.exchange(0) == ears_closed.load() + 1)
    sys(SYS_epoll_ctl, ear, EPOLL_CTL_DEL, descriptor, nullptr);
}

void KernelNews::move_in_ear(int from, int to) {
  if (register_in(ear, to)) sys(SYS_epoll_ctl, ear, EPOLL_CTL_DEL, from, nullptr);
}

bool hear_kernel() {
  bool has_heard = false;
  kernel_heard_at.store_release(rough_now());
  epoll_event heard[32];
  for (long count = std::ssize(heard); count == std::ssize(heard);) {
    {
      const Locked locked(ear_lock);
      count = ear < 0 ? 0 : sys(SYS_epoll_wait, ear, heard, std::size(heard), 0);
    }
    if (count <= 0) break;
    for (const epoll_event& event : std::span(heard, count)) {
      auto& news = *static_cast<KernelNews*>(event.data.ptr);
      channel::Ring* ring = news.incoming_.load();
      // Bytes that a writer has announced have their own wake-up. A holder that seals the ring may have no
      // bell to ring, as a child that was idle has none.
      if (event.events == EPOLLIN && ring != nullptr && !is_running(*ring) &&
          !channel::Tail{ring->tail.load()}.sealed())
        continue;
      has_heard = true;
      news.set();
      if (ring != nullptr) wake_all_on(*ring);
    }
  }
  if (has_heard) BellSet::wake_all();
  return has_heard;
}

void Company::add(RingSleep& sleep) {
  sleep.older_ = std::exchange(newest, &sleep);
  (sleep.older_ != nullptr ? sleep.older_->newer_ : oldest) = &sleep;
}

void Company::remove(RingSleep& sleep) {
  (sleep.newer_ != nullptr ? sleep.newer_->older_ : newest) = sleep.older_;
  (sleep.older_ != nullptr ? sleep.older_->newer_ : oldest) = sleep.newer_;
  if (next_to_dismiss == &sleep) next_to_dismiss = sleep.older_;
}

// It should be the one whose turn is furthest off. Where connections take turns, that is the newest. Where a
// few do all the work, it is the oldest.
channel::Ring* Company::name_lookout() {
  const uint64_t now = ticks_now();
  RingSleep& chosen = (now - oldest->began_at_) / 2 > newest->last_sleep_ ? *oldest : *newest;
  ++lookouts;
  lookout_named_at.store_release(now);
  chosen.is_lookout_.store(true);
  return chosen.is_relayed_.load() ? nullptr : &chosen.ring_;
}

channel::Ring* Company::dismiss_one() {
  if (next_to_dismiss == nullptr) return nullptr;
  RingSleep& sleep = *std::exchange(next_to_dismiss, next_to_dismiss->older_);
  sleep.is_dismissed_.store(true);
  return &sleep.ring_;
}

RingSleep::RingSleep(Mapping& mapping, channel::Ring& incoming, KernelNews& news, const int& descriptor,
                     const Companions* companions, bool is_new)
    : mapping_(mapping),
      ring_(incoming),
      news_(news),
      descriptor_(descriptor),
      companions_(companions),
      began_at_(ticks_now()) {
  Thread& thread = front::this_thread();
  thread.waits.held.is_event_loop = false;
  thread.waits.held.epochs_of_bulk = 0;
  last_sleep_ = thread.waits.last_sleep;
  const bool expects_long_sleep = last_sleep_ > to_ticks(kHearing / 2);
  is_heard_ = is_new && !expects_long_sleep && !mapping.joins_two_kernels ? news.is_in_ear()
                                                                          : news.listen(descriptor, incoming);
  if (mapping.joins_two_kernels) {
    if (is_heard_ || companions == nullptr) join();
    if (relayed_mappings.add(index_of(mapping))) BellSet::wake_all();
  } else if (is_heard_ && (companions != nullptr || expects_long_sleep || has_steady_lookout(began_at_))) {
    join();
  }
  if (companions != nullptr && company_ == nullptr) is_dismissed_.store(true);
  if (is_heard_ && lookout_named_at.load() == 0) hear_kernel_if_due(rough_now());
}

void RingSleep::join() {
  const Locked locked(companies_lock);
  company_ = companions_ != nullptr ? company_for(*companions_) : &long_sleepers;
  if (company_ == nullptr) return;
  company_->add(*this);
  if (companions_ != nullptr ? older_ == nullptr : lookouts == 0) company_->name_lookout();
}

// Each thread that leaves helps to dismiss the rest, since it may have taken the core of the one that woke
// it. So no successor is named until they are all dismissed.
void RingSleep::leave() {
  for (bool has_left = false; !has_left;) {
    channel::Ring* to_wake = nullptr;
    {
      const Locked locked(companies_lock);
      to_wake = company_->dismiss_one();
      has_left = to_wake == nullptr;
      if (has_left) company_->remove(*this);
      if (has_left && is_lookout_.load()) {
        if (--lookouts == 0) lookout_named_at.store_release(0);
        if (companions_ != nullptr && company_->newest != nullptr) to_wake = company_->name_lookout();
        if (lookouts == 0 && long_sleepers.newest != nullptr) to_wake = long_sleepers.name_lookout();
      }
    }
    if (to_wake != nullptr) wake_all_on(*to_wake);
  }
}

RingSleep::~RingSleep() {
  Thread& thread = front::this_thread();
  const uint64_t now = ticks_now();
  thread.waits.last_sleep = now - began_at_;
  const uint64_t ready_at = channel::has_unread(ring_) ? stamp_of(ring_) : now;
  begin_turn(thread, began_at_, ready_at, now);
  const bool is_seated = thread.waits.home.is_seated;
  const int64_t delay = rough_time_of(now - std::clamp(ready_at, began_at_, std::max(now, began_at_)));
  if (!mapping_.joins_two_kernels && !thread.waits.stream.holds_seat(rough_time_of(now)) &&
      thread.waits.seat.record(&ring_, delay, rough_time_of(now), is_seated) != is_seated) {
    const size_t slot = (word(&ring_) - word(mapping_.shared->slots)) / sizeof(channel::Slot);
    is_seated ? leave_seat(thread) : take_seat(thread, mapping_.id + slot);
  }
  if (bells_ != nullptr) bells_->give_back();
  if (company_ != nullptr) leave();
}

// The flag is read after the futex is set, since it is set before the futex is cleared.
void RingSleep::prepare() {
  if (!is_lookout_.load()) expected_ = request_futex(ring_);
  if (is_relayed_.load()) is_relayed_.store(false);
  if (!is_lookout_.load()) return;
  if (bells_ == nullptr) take_bells();
  if (bells_ != nullptr && !bells_->add(mapping_)) std::exchange(bells_, nullptr)->give_back();
  if (bells_ == nullptr && companions_ != nullptr) return is_dismissed_.store(true);
  if (!relayed_mappings.empty()) relay();
  expected_ = bells_ != nullptr ? request_wake(ring_, kSleepsOnBell) : request_futex(ring_);
}

void RingSleep::relay() {
  if (bells_ != nullptr) relayed_mappings.for_each([this](Mapping& each) { bells_->add(each); });
  relayed_mappings.for_each([](Mapping& each) { each.shared->is_relay_due[each.side].exchange(0); });
  // A thread that was woken under the lock would take the core, and sleep again for want of that.
  channel::Ring* rung[16];
  for (size_t count = std::size(rung); count == std::size(rung);) {
    count = 0;
    {
      const Locked locked(companies_lock);
      for (const Company& company : companies) {
        for (RingSleep* each = company.oldest; each != nullptr && count < std::size(rung);
             each = each->newer_) {
          if (each != this && each->mapping_.joins_two_kernels &&
              each->ring_.sleeping.load() != __atomic_load_n(&each->expected_, __ATOMIC_RELAXED) &&
              !each->is_relayed_.exchange(true)) {
            rung[count++] = &each->ring_;
          }
        }
      }
    }
    for (channel::Ring* ring : std::span(rung, count)) wake_all_on(*ring);
  }
}

// A thread cannot watch the company's files once their numbers name others.
void RingSleep::take_bells() {
  if (companions_ == nullptr) {
    bells_ = BellSet::take_lookouts();
  } else if (Companions now = *companions_; now.identify() && now == *companions_) {
    bells_ = BellSet::take(company_ - companies);
  }
}

void RingSleep::look_out(int64_t timeout) {
  MappingSet own;
  own.add(index_of(mapping_));
  relayed_mappings.for_each([&own](const Mapping& each) { own.add(index_of(each)); });
  if (companions_ == nullptr) {
    was_woken_ = bells_->drain(own, in_whole_milliseconds(timeout)) > 0;
    return;
  }
  __atomic_store_n(&after_guest_had_numbers, &have_lookouts_poll_again, __ATOMIC_RELAXED);
  polling_lookouts.fetch_add(1);
  const Companions::Ready ready = companions_->poll_beside(bells_->descriptor(), timeout);
  polling_lookouts.fetch_sub(1);
  was_woken_ = ready.other || ready.companion;
  if (ready.other) bells_->drain(own, 0);
  if (!ready.companion) return;
  const Locked locked(companies_lock);
  company_->next_to_dismiss = company_->newest;
  is_dismissed_.store(true);
}

bool RingSleep::sleep(Deadline& deadline) {
  const int64_t whole = deadline.remaining();
  if (whole == 0) return false;
  if (bells_ != nullptr && (whole >= kMillisecond || companions_ != nullptr))
    return look_out(whole), !signal_is_held();
  if (bells_ != nullptr) expected_ = request_futex(ring_);
  const bool has_lookout = is_heard_ && company_ != nullptr && !is_lookout_.load();
  const int64_t timeout = has_lookout ? whole : std::min(whole, kHearing);
  const long result = front::block(call_of(SYS_futex, &ring_.sleeping, FUTEX_WAIT | ring_futex_flags,
                                           expected_, TimeLimit(timeout).argument()));
  was_woken_ = result == 0 || result == -EAGAIN;
  if (result != -ETIMEDOUT) return !signal_is_held();
  if (timeout == whole) return deadline.expire(), false;
  is_heard_ = news_.listen(descriptor_, ring_);
  if (!is_heard_) return news_.set(), true;
  if (company_ == nullptr) join();
  hear_kernel_if_due(rough_now());
  return true;
}

void forget_long_sleepers() {
  ear_lock.forget_holder();
  companies_lock.forget_holder();
  for (Company& company : companies) {
    if (company.newest != nullptr || company.next_to_dismiss != nullptr) company = {};
  }
  if (lookouts != 0) lookouts = 0;
  if (polling_lookouts.load() != 0) polling_lookouts.store(0);
  if (lookout_named_at.load() != 0) lookout_named_at.store(0);
}

}  // namespace nearwire::guest
