#include "guest/sys/signal_queue.hpp"

#include <utility>

#include "guest/sys/signals.hpp"

namespace nearwire::guest {
namespace {

constexpr int kFirstRealTime = 32;
constexpr uint32_t kStandIn = 0x6e777369;

// The part of a siginfo_t that the kernel keeps.
struct [[gnu::may_alias]] Details {
  int signal;
  int error;
  int code;
  uint32_t mark;  // padding to everyone else
  uint64_t fields[4];
};

Details& details_of(siginfo_t& info) {
  return reinterpret_cast<Details&>(info);
}

uint32_t times_ignored[NSIG];

bool is_queued(const siginfo_t& info) {
  return info.si_signo >= kFirstRealTime || info.si_code == SI_TIMER;
}

bool send_to_this_thread(const Details& details) {
  siginfo_t info{};
  details_of(info) = details;
  return sys(SYS_rt_tgsigqueueinfo, sys(SYS_getpid), sys(SYS_gettid), details.signal, &info) == 0;
}

}  // namespace

// The kept signals of one number, oldest first, in a circle that follows this header.
struct SignalQueue::Line {
  uint32_t capacity;  // a power of two
  uint32_t first;
  uint32_t count;
  uint32_t stand_ins;  // in the kernel's queue
  uint32_t ignorings;  // `times_ignored`, when these were kept
  bool may_come_bare;  // the next arrival may be a stand-in that has lost its mark

  static size_t size_for(uint32_t capacity) { return sizeof(Line) + capacity * sizeof(Details); }
  Details& at(uint32_t index) {
    return reinterpret_cast<Details*>(this + 1)[(first + index) & (capacity - 1)];
  }

  Details take_oldest() {
    const Details oldest = at(0);
    first = (first + 1) & (capacity - 1);
    --count;
    return oldest;
  }

  void clear() {
    count = stand_ins = 0;
    may_come_bare = false;
  }

  // Notes an arrival, and tells whether it is a stand-in.
  bool note_arrival(siginfo_t& info) {
    const bool is_bare = std::exchange(may_come_bare, false) && info.si_code == SI_USER && info.si_pid == 0;
    const bool is_marked = details_of(info).mark == kStandIn;
    if (is_marked && stand_ins > 0) --stand_ins;
    return is_marked || is_bare;
  }

  // A sender may have filled the queue. The kernel then still takes a signal that looks like one of kill's,
  // without its details. That makes sure of one more arrival, at which this is tried again.
  void send_stand_ins() {
    for (; stand_ins < count; ++stand_ins) {
      Details stand_in = at(stand_ins);
      stand_in.mark = kStandIn;
      if (send_to_this_thread(stand_in)) continue;
      stand_in.code = SI_USER;
      may_come_bare = send_to_this_thread(stand_in);
      return;
    }
  }
};

SignalQueue::Line* SignalQueue::line_of(int signal) const {
  Line* line = lines_[signal];
  if (line != nullptr && std::exchange(line->ignorings, times_ignored[signal]) != times_ignored[signal])
    line->clear();
  return line;
}

// False if there is no memory.
bool SignalQueue::keep(const siginfo_t& info) {
  constexpr uint32_t kFirstCapacity = 64;
  Line*& line = lines_[info.si_signo];
  if (line == nullptr || line->count == line->capacity) {
    const uint32_t capacity = line != nullptr ? 2 * line->capacity : kFirstCapacity;
    auto* larger = static_cast<Line*>(map_private(Line::size_for(capacity)));
    if (larger == nullptr) return false;
    Line* old = std::exchange(line, larger);
    if (old != nullptr) *larger = *old;
    larger->capacity = capacity;
    larger->ignorings = times_ignored[info.si_signo];
    if (old != nullptr) {
      for (uint32_t index = 0; index < old->count; ++index) larger->at(index) = old->at(index);
      sys(SYS_munmap, old, Line::size_for(old->capacity));
    }
  }
  line->at(line->count++) = reinterpret_cast<const Details&>(info);
  return true;
}

void SignalQueue::queue_again(siginfo_t& info) {
  const int signal = info.si_signo;
  Line* line = line_of(signal);
  const bool is_stand_in = line != nullptr && line->note_arrival(info);
  if (!is_stand_in && (!is_queued(info) || !keep(info))) send_to_this_thread(details_of(info));
  queue_set_aside(signal);
}

void SignalQueue::set_aside(siginfo_t& info) {
  Line* line = line_of(info.si_signo);
  if (line == nullptr || (!line->note_arrival(info) && (is_queued(info) || line->count == 0))) keep(info);
}

void SignalQueue::queue_set_aside(int signal) {
  if (Line* line = line_of(signal)) line->send_stand_ins();
}

bool SignalQueue::put_in_order(siginfo_t& info) {
  const int signal = info.si_signo;
  if (lines_[signal] == nullptr) return true;
  const BlockingSignals blocking(signal_bit(signal));
  Line& line = *line_of(signal);
  const bool is_stand_in = line.note_arrival(info);
  if (line.count == 0) return !is_stand_in;
  const Details arrived = std::exchange(details_of(info), line.take_oldest());
  if (!is_stand_in) line.at(line.count++) = arrived;
  // A signalfd may have taken the stand-ins, or the kernel dropped them.
  uint64_t pending = 0;
  if (line.count > 0 && sys(SYS_rt_sigpending, &pending, sizeof pending) == 0 &&
      (pending & signal_bit(signal)) == 0)
    line.stand_ins = 0;
  line.send_stand_ins();
  return true;
}

uint64_t SignalQueue::kept() const {
  uint64_t signals = 0;
  for (int signal = 1; signal < NSIG; ++signal) {
    if (lines_[signal] == nullptr) continue;
    const BlockingSignals blocking(signal_bit(signal));
    if (line_of(signal)->count > 0) signals |= signal_bit(signal);
  }
  return signals;
}

void SignalQueue::return_to_kernel() {
  static constexpr timespec kAtOnce{};
  for (uint64_t signals = kept(); signals != 0; signals &= signals - 1) {
    const int signal = __builtin_ctzll(signals) + 1;
    const uint64_t bit = signal_bit(signal);
    const BlockingSignals blocking(bit);
    for (siginfo_t info{}; sys(SYS_rt_sigtimedwait, &bit, &info, &kAtOnce, sizeof bit) == signal;) {
      if (line_of(signal)->note_arrival(info) || keep(info)) continue;
      send_to_this_thread(details_of(info));
      break;
    }
    Line& line = *line_of(signal);
    while (line.count > 0) send_to_this_thread(line.take_oldest());
    line.clear();
  }
}

void SignalQueue::clear() {
  for (Line* line : lines_) {
    if (line != nullptr) line->clear();
  }
}

void SignalQueue::forget_everywhere(int signal) {
  ++times_ignored[signal];
}

}  // namespace nearwire::guest
