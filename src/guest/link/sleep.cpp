#include "guest/link/sleep.hpp"

#include <sys/epoll.h>

#include <span>

#include "guest/link/home.hpp"
#include "guest/link/mailbox.hpp"
#include "guest/sys/descriptors.hpp"
#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {
namespace {

using channel::kSleepsOnBell;
using channel::kSleepsOnFutex;

// The lock keeps the ear open while it is read. It is taken last of all.
Lock ear_lock;
int ear = -1;

// The threads that have slept for longer than kHearing, or expect to. One of them is the lookout.
constinit struct {
  Lock lock;
  RingSleep* newest;
  Atomic<RingSleep*> lookout;
} long_sleepers{};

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
bool KernelNews::join_ear(const int& descriptor, channel::Ring& incoming) {
  const Locked locked(process_lock);
  incoming_.store(&incoming);
  epoll_event event{EPOLLRDHUP | EPOLLPRI | EPOLLET, {.ptr = this}};
  const int set = open_ear();
  if (sys(SYS_epoll_ctl, set, EPOLL_CTL_ADD, descriptor, &event) != 0 &&
      sys(SYS_epoll_ctl, set, EPOLL_CTL_MOD, descriptor, &event) != 0) {
    return false;
  }
  ear_number_.store(ears_closed.load() + 1);
  kernel_heard_at.store(0);  // it may have had news already
  return true;
}

void KernelNews::leave_ear(int descriptor) {
  if (ear_number_.exchange(0) == ears_closed.load() + 1)
    sys(SYS_epoll_ctl, ear, EPOLL_CTL_DEL, descriptor, nullptr);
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
    has_heard = true;
    for (const epoll_event& event : std::span(heard, count)) {
      auto& news = *static_cast<KernelNews*>(event.data.ptr);
      news.set();
      if (channel::Ring* ring = news.incoming_.load()) wake_all_on(*ring);
    }
  }
  if (has_heard) BellSet::wake_all();
  return has_heard;
}

RingSleep::RingSleep(Mapping& mapping, channel::Ring& incoming, KernelNews& news, const int& descriptor)
    : mapping_(mapping), ring_(incoming), news_(news), began_at_(__builtin_ia32_rdtsc()) {
  is_heard_ = news.listen(descriptor, incoming);
  Thread& thread = front::this_thread();
  thread.waits.held.is_event_loop = false;
  if (is_heard_ && thread.waits.last_sleep > to_ticks(kHearing / 2)) join_long_sleepers();
  if (long_sleepers.lookout.load() == nullptr) hear_kernel_if_due(rough_now());
}

void RingSleep::join_long_sleepers() {
  const Locked locked(long_sleepers.lock);
  is_long_ = true;
  older_ = std::exchange(long_sleepers.newest, this);
  if (older_ != nullptr) older_->newer_ = this;
  if (long_sleepers.lookout.load() == nullptr) long_sleepers.lookout.store(this);
}

// The successor is the newest sleeper. Where connections take turns, its own turn is the furthest off.
RingSleep::~RingSleep() {
  Thread& thread = front::this_thread();
  const uint64_t now = __builtin_ia32_rdtsc();
  thread.waits.last_sleep = now - began_at_;
  const uint64_t ready_at = channel::has_unread(ring_) ? ring_.stamp.load() : now;
  begin_turn(thread, began_at_, ready_at, now);
  const bool is_seated = thread.waits.home.is_seated;
  const int64_t delay = rough_time_of(now - std::clamp(ready_at, began_at_, std::max(now, began_at_)));
  if (thread.waits.seat.record(&ring_, delay, rough_time_of(now), is_seated) != is_seated) {
    const size_t slot = (word(&ring_) - word(mapping_.shared->slots)) / sizeof(channel::Slot);
    is_seated ? leave_seat(thread) : take_seat(thread, mapping_.id + slot);
  }
  if (bells_ != nullptr) bells_->give_back();
  if (!is_long_) return;
  channel::Ring* successors = nullptr;
  {
    const Locked locked(long_sleepers.lock);
    (newer_ != nullptr ? newer_->older_ : long_sleepers.newest) = older_;
    if (older_ != nullptr) older_->newer_ = newer_;
    if (long_sleepers.lookout.load() != this) return;
    long_sleepers.lookout.store(long_sleepers.newest);
    if (long_sleepers.newest != nullptr) successors = &long_sleepers.newest->ring_;
  }
  if (successors != nullptr) wake_all_on(*successors);
}

// The lookout is read after the futex is set, since it is changed before the futex is cleared.
void RingSleep::prepare() {
  if (long_sleepers.lookout.load() != this) expected_ = request_futex(ring_);
  if (long_sleepers.lookout.load() != this) return;
  if (bells_ == nullptr) bells_ = BellSet::take_lookouts();
  if (bells_ != nullptr && !bells_->add(mapping_)) std::exchange(bells_, nullptr)->give_back();
  expected_ = bells_ != nullptr ? request_wake(ring_, kSleepsOnBell) : request_futex(ring_);
}

bool RingSleep::sleep(Deadline& deadline) {
  const int64_t whole = deadline.remaining();
  if (whole == 0) return false;
  if (bells_ != nullptr && whole >= kMillisecond) {
    MappingSet own;
    own.add(index_of(mapping_));
    bells_->drain(own, whole == Deadline::kNever ? whole : whole / kMillisecond * kMillisecond);
    return !signal_is_held();
  }
  if (bells_ != nullptr) expected_ = request_futex(ring_);
  const bool has_lookout = is_long_ && long_sleepers.lookout.load() != this;
  const int64_t timeout = has_lookout ? whole : std::min(whole, kHearing);
  const long result =
      front::block(call_of(SYS_futex, &ring_.sleeping, FUTEX_WAIT, expected_, TimeLimit(timeout).argument()));
  if (result != -ETIMEDOUT) return !signal_is_held();
  if (timeout == whole) return deadline.expire(), false;
  if (!is_heard_) return news_.set(), true;
  if (!is_long_) join_long_sleepers();
  hear_kernel_if_due(rough_now());
  return true;
}

void forget_long_sleepers() {
  ear_lock.forget_holder();
  long_sleepers.lock.forget_holder();
  if (long_sleepers.newest == nullptr) return;
  long_sleepers.newest = nullptr;
  long_sleepers.lookout.store(nullptr);
}

}  // namespace nearwire::guest
