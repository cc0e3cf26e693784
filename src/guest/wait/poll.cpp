// poll and ppoll, and the waiting that select shares with them.
//
// A socket whose rings tell all is left out of the kernel's poll: the ear hears the kernel for it
// (link/sleep.hpp). A thread then sleeps in the first of these ways that it can:
//
//   On the ring's futex, if it waits for that one socket, alone or beside companions that other threads
//   poll too.
//   On a borrowed BellSet, beside the other descriptors.
//   On the kernel alone, with its sockets' incoming rings shut. Their next bytes then come over TCP. That
//   costs more than plain TCP, so a thread that keeps having to do it takes its sockets off their rings for a
//   while.
//
// So no number of threads needs a timer or a descriptor for each.
#include "guest/wait/poll.hpp"

#include <bit>
#include <new>
#include <optional>

#include "guest/link/home.hpp"
#include "guest/link/notices.hpp"
#include "guest/link/sleep.hpp"
#include "guest/link/spin.hpp"
#include "guest/socket/changing_hands.hpp"
#include "guest/socket/peers_death.hpp"
#include "guest/socket/readiness.hpp"
#include "guest/wait/epoll_set.hpp"
#include "guest/wait/masked_sleep.hpp"

namespace nearwire::guest {
namespace {

using Kind = File::Kind;
using Source = PollList::Finding::Source;

// After this long, a thread leaves its BellSet to busier ones, if they are scarce.
constexpr int64_t kIdle = 100 * kMillisecond;

constexpr int64_t kLongWait = 50 * kMillisecond;

// After so many sleeps in a row for which no BellSet was free, a thread's sockets stay on TCP for so long.
constexpr uint8_t kMostDeafSleeps = 4;
constexpr int64_t kStayOnTcp = 20 * kSecond;

// Memory for long lists, in powers of two. It is kept for the next call.
class PollMemory {
 public:
  void* take(int size_class) {
    {
      const Locked locked(lock_);
      if (Block* block = free_[size_class]) return free_[size_class] = block->next, block;
    }
    return map_private(size_t{1} << size_class);
  }
  void give_back(void* memory, int size_class) {
    const Locked locked(lock_);
    free_[size_class] = new (memory) Block{free_[size_class]};
  }
  void forget_holder() { lock_.forget_holder(); }

 private:
  struct Block {
    Block* next;
  };

  Lock lock_;
  Block* free_[32] = {};
};

constinit PollMemory poll_memory;

// A forked child may poll for no events, to learn which descriptors to close. That is no use of its parent's
// set.
uint32_t events_of_set(File& set, const PollList::Entry& entry) {
  const uint32_t wanted = entry.events & kReadable;
  return wanted != 0 && has_ring_events(as_set(set)) ? wanted : 0;
}

void hold_for_wait(int descriptor) {
  File* file = acquire(Kind::kSocket, descriptor);
  if (file == nullptr) return;
  begin_holding(static_cast<Socket&>(*file));
  release(*file);
}

// Finds out, as a read would, whether the peer's FIN stands for a reset.
[[gnu::cold]] uint32_t events_once_settled(const PollList::Entry& entry) {
  File* file = acquire(Kind::kSocket, entry.descriptor);
  if (file == nullptr) return poll_now(entry.descriptor, entry.events);
  const OnExit released([file] { release(*file); });
  settle_at_end(static_cast<Socket&>(*file));
  return current_events(static_cast<Socket&>(*file), entry.events);
}

class Poll {
 public:
  Poll(PollList& list, Deadline& deadline, const void* signal_mask, bool for_select)
      : list_(list), deadline_(deadline), signal_mask_(signal_mask), for_select_(for_select) {}

  long run() {
    front::this_thread().waits.held.epochs_of_bulk = 0;
    for (Spinner spinner(&deadline_, list_.count);;) {
      handle_agent_notices();
      long ready = survey();
      if (ready == 0 && !deadline_.is_immediate() && !begins_by_checking_numbers()) {
        if (has_rings_ && spinner.again()) {
          if (for_kernel_ == 0 || std::exchange(has_asked_, true)) continue;
        } else {
          ready = sleep();
          if (ready != 0 || deadline_.is_immediate()) return ready;
          continue;
        }
      }
      if (for_kernel_ > 0 || (ready == 0 && signal_mask_ != nullptr)) ready = ask_kernel(0, nullptr);
      if (ready != 0 || deadline_.is_immediate()) return ready;
    }
  }

 private:
  // select refuses a descriptor that is closed when it begins, but not one that another thread closes later.
  bool begins_by_checking_numbers() {
    return for_select_ && for_kernel_ > 0 && *channel::single_threaded == 0 &&
           !std::exchange(has_asked_, true);
  }

  // Sets each entry's `revents` from what the guest knows, and returns how many have some.
  long survey() {
    long ready = survey_once();
    if (!has_rings_ || !hear_kernel_if_due(rough_now())) return ready;
    return survey_once();
  }

  long survey_once() {
    long ready = 0;
    has_rings_ = false;
    for_kernel_ = 0;
    look_again_at_ = Deadline::kNever;
    for (size_t index = 0; index < list_.count; ++index) {
      PollList::Entry& entry = list_.entries[index];
      Source& source = list_.findings[index].source;
      entry.revents = 0;
      if (source == Source::kNone) continue;
      source = Source::kKernel;
      entry.revents = known_events(entry, source) & entry.events;
      for_kernel_ += source == Source::kKernel ? 1 : 0;
      ready += entry.revents != 0 ? 1 : 0;
    }
    return ready;
  }

  uint32_t known_events(const PollList::Entry& entry, Source& source) {
    File* file = file_at(entry.descriptor);
    if (file == nullptr || file == &closing_file || file->kind == Kind::kPrivate) return 0;
    if (file->kind == Kind::kEpoll) {
      has_rings_ |= !as_set(*file).mappings.empty();
      return events_of_set(*file, entry);
    }
    auto& socket = static_cast<Socket&>(*file);
    // A child may poll for no events, to learn which descriptors to close.
    if (socket.holders.is_idle() && entry.events != 0) hold_for_wait(entry.descriptor);
    if (socket.is(State::kRing) && slot_is_spent(socket)) lock_and_settle(socket);
    channel::Slot* slot = socket.slot.load();
    if (slot == nullptr) {
      if (list_.count > 1 && socket.watches == nullptr) socket.offering.lane = has_company() ? 0 : lane();
      return 0;
    }
    has_rings_ = true;
    // In this order, since another thread may seal the ring and then move its bytes elsewhere.
    const uint32_t events = ring_events(socket, *slot);
    if (is_deaf_ || !socket.kernel_news.listen(socket.descriptor, socket.incoming(*slot)) ||
        !rings_tell_all(socket, *slot, entry.events)) {
      return has_buffered(socket) ? kReadable : 0;
    }
    source = Source::kRings;
    return events;
  }

  // The index of the list's one socket, if the rest can be its companions.
  std::optional<size_t> find_only_socket(Companions& companions) const {
    std::optional<size_t> found;
    if (signal_mask_ != nullptr) return {};
    for (size_t index = 0; index < list_.count; ++index) {
      if (list_.findings[index].source == Source::kNone) continue;
      const PollList::Entry& entry = list_.entries[index];
      const File* file = file_at(entry.descriptor);
      if (file == nullptr && companions.add(entry.descriptor, entry.events)) continue;
      if (file == nullptr || file->kind != Kind::kSocket || found) return {};
      found = index;
    }
    return found && (companions.empty() || companions.are_common()) ? found : std::nullopt;
  }

  [[nodiscard]] bool has_company() const {
    Companions companions;
    return list_.count <= 1 + Companions::kMost && find_only_socket(companions) && !companions.empty();
  }

  // Counted down, as the lanes of epoll sets are counted up.
  static uint32_t lane() { return kSleepersLanes - (thread_number() - 1) % kSleepersLanes; }

  // Replaces each entry's `revents` with the whole answer.
  long ask_kernel(int64_t timeout, BellSet* bells) {
    size_t count = 0;
    for (size_t index = 0; index < list_.count; ++index) {
      if (list_.findings[index].source == Source::kKernel) list_.asked[count++] = question(index);
    }
    const long result = call_kernel(count, timeout, bells);
    if (result < 0 && result != -EINTR) return result;
    long ready = 0;
    const pollfd* answer = list_.asked;
    for (size_t index = 0; index < list_.count; ++index) {
      const Source source = list_.findings[index].source;
      const uint32_t from_kernel = source == Source::kKernel ? static_cast<uint16_t>(answer++->revents) : 0;
      if (source != Source::kNone) ready += amend(index, result < 0 ? 0 : from_kernel) ? 1 : 0;
    }
    return result < 0 && (ready == 0 || (timeout != 0 && signal_is_held())) ? end_for_signal() : ready;
  }

  // Also if rings have news by now. See Precedence.
  long end_for_signal() {
    for (PollList::Entry& entry : std::span(list_.entries, list_.count)) entry.revents = 0;
    return -EINTR;
  }

  pollfd question(size_t index) {
    const PollList::Entry& entry = list_.entries[index];
    const PollList::Finding& finding = list_.findings[index];
    if (finding.told == Kind::kEpoll && finding.in_place >= 0) {
      // Another thread may close the set, and that descriptor's number may then name a file that stays
      // silent.
      look_again_at_ = std::min(look_again_at_, rough_now() + kSecond);
      return {finding.in_place, POLLIN, 0};
    }
    if (finding.told == Kind::kEpoll && finding.in_place == kBeside && *channel::single_threaded == 0)
      look_again_at_ = std::min(look_again_at_, rough_now() + kLongestSleepBeside);
    return {entry.descriptor, static_cast<short>(entry.events), 0};
  }

  // After a stop, as in a migration, the kernel resumes a poll with its old end, but a ppoll with all the
  // time that it had left. So a long poll spends its whole milliseconds in poll, and `timeout` is cut to
  // those.
  long poll_kernel(size_t count, int64_t& timeout) {
    if (timeout == 0 && signal_mask_ == nullptr) return sys(SYS_poll, list_.asked, count, 0);
    if (timeout != 0 && sleeps_in_select_) return poll_by_select(list_.asked, count, timeout, signal_mask_);
    Thread& thread = front::this_thread();
    if (timeout >= kLongWait && timeout != Deadline::kNever && list_.is_plain_poll) {
      timeout = std::min<int64_t>(timeout / kMillisecond, INT32_MAX) * kMillisecond;
      const long result = block(call_of(SYS_poll, list_.asked, count, timeout / kMillisecond), thread);
      if (result == -EINTR) note_unseen_handler(thread);
      return result;
    }
    TimeLimit limit(timeout);
    const Call call =
        call_of(SYS_ppoll, list_.asked, count, limit.argument(), signal_mask_, sizeof(uint64_t));
    return timeout == 0 ? make(call) : block_under_mask(call, thread);
  }

  // Returns less than 0 only for an error or a signal.
  long call_kernel(size_t count, int64_t timeout, BellSet* bells) {
    const int64_t whole = timeout;
    timeout = until_next_look(timeout, look_again_at_);
    long result = 0;
    if (bells != nullptr && count == 0 && signal_mask_ == nullptr && timeout >= kMillisecond) {
      if (timeout != Deadline::kNever) timeout -= timeout % kMillisecond;
      has_slept_ = true;
      result = bells->drain(needed_, timeout);
      return result < 0 && signal_is_held() ? -EINTR
                                            : 0;  // being stopped and continued ends only an epoll_wait
    }
    pollfd& own = list_.asked[count];
    own = {bells != nullptr ? bells->descriptor() : -1, POLLIN, 0};
    count += bells != nullptr ? 1 : 0;
    result = poll_kernel(count, timeout);
    // A signal ends only a wait that has nothing to report.
    if (result == kRestart && !sleeps_in_select_ && sys(SYS_poll, list_.asked, count, 0) > 0) result = 1;
    // The limit on descriptors binds only a poll that begins.
    if (result == -EINVAL && (for_select_ || has_slept_))
      result = poll_by_select(list_.asked, count, timeout, signal_mask_);
    has_slept_ |= timeout != 0 && result != -EINVAL;
    if (own.revents != 0) bells->drain(needed_, 0);
    if (result == 0 && whole != 0 && timeout == whole) deadline_.expire();
    return result == kRestart ? -EINTR : result;
  }

  bool amend(size_t index, uint32_t from_kernel) {
    PollList::Entry& entry = list_.entries[index];
    PollList::Finding& finding = list_.findings[index];
    File* file = file_at(entry.descriptor);
    uint32_t events = from_kernel;
    if (finding.told == Kind::kEpoll) {
      finding.told = Kind::kFree;
      const bool has_events = end_polling(as_set(*finding.file), finding.in_place, (events & kReadable) != 0);
      events = has_events ? entry.events & kReadable : 0;
      // The set has been closed meanwhile, or left to the kernel.
      if (file == nullptr) events = poll_now(entry.descriptor, entry.events);
    }
    switch (file != nullptr && events != POLLNVAL ? file->kind : Kind::kFree) {
      case Kind::kSocket:
        if ((events & POLLHUP) != 0 && static_cast<Socket&>(*file).holders.is_idle())
          hold_for_wait(entry.descriptor);
        events = finding.source == Source::kRings
                     ? current_events(static_cast<Socket&>(*file), entry.events)
                     : amend_events(static_cast<Socket&>(*file), events, entry.events);
        if ((events & POLLERR) == 0 && is_fin_in_doubt(static_cast<Socket&>(*file)))
          events = events_once_settled(entry);
        break;
      case Kind::kEpoll:
        events |= events_of_set(*file, entry);
        break;
      case Kind::kPrivate:
        events = POLLNVAL;
        break;
      case Kind::kFree:
        break;
    }
    const uint32_t counted = entry.events | POLLNVAL | ((entry.events & POLLIN) != 0 ? kAlwaysReported : 0) |
                             ((entry.events & POLLOUT) != 0 ? POLLERR : 0);
    if (for_select_ && events != 0 && (events & counted) == 0) {
      sleeps_in_select_ = true;  // since a poll would keep returning for it
      events = 0;
    }
    finding.was_open |= events != POLLNVAL;
    entry.revents = static_cast<uint16_t>(events);
    return events != 0;
  }

  long sleep() {
    Thread& thread = front::this_thread();
    if (thread.owes_wakes) flush_wakes(thread);
    thread.waits.held.is_event_loop = false;
    if (deadline_.remaining() == 0) return deadline_.expire(), ask_kernel(0, nullptr);
    if (!std::exchange(has_checked_news_, true) && drop_stale_news()) return 0;
    Companions companions;
    const std::optional<size_t> own =
        has_rings_ && !std::exchange(was_dismissed_, false) ? find_only_socket(companions) : std::nullopt;
    if (own && list_.findings[*own].source == Source::kRings && companions.identify())
      return sleep_on_futex(*own, companions);
    const bool wants_bells = has_ring_sockets() && !does_without_bells_;
    BellSet* bells = wants_bells ? BellSet::take(lane()) : nullptr;
    uint8_t& deaf_sleeps = thread.waits.deaf_sleeps;
    deaf_sleeps = wants_bells && bells == nullptr ? deaf_sleeps + 1 : 0;
    if (deaf_sleeps == kMostDeafSleeps) return leave_rings(), 0;
    is_deaf_ = bells == nullptr;
    const bool may_idle = bells != nullptr && BellSet::are_scarce();
    if (may_idle && idle_at_ == 0) idle_at_ = rough_now() + kIdle;
    const uint64_t entered_at = ticks_now();
    long result = 0;
    if (tell_files(bells)) {
      const bool is_ready = survey_once() > 0;
      if (may_idle) look_again_at_ = std::min(look_again_at_, idle_at_);
      result = ask_kernel(is_ready ? 0 : deadline_.remaining(), bells);
    }
    untell_files();
    is_deaf_ = false;
    const uint64_t now = ticks_now();
    thread.waits.last_sleep = now - entered_at;
    if (bells == nullptr) return result;
    bells->give_back();
    begin_turn(thread, entered_at, oldest_stamp(now), now);
    // The kernel refuses a list that is longer than the descriptor limit, as the bells may have made this
    // one.
    does_without_bells_ |= result == -EINVAL || (may_idle && rough_now() >= idle_at_);
    return result == -EINVAL ? 0 : result;
  }

  // A program that polls and then reads just what came over TCP leaves that news set. It would keep the
  // thread off its futex, and so bring the next bytes over TCP too. True if there was such news.
  bool drop_stale_news() {
    bool has_dropped = false;
    for (size_t index = 0; has_rings_ && index < list_.count; ++index) {
      const int descriptor = list_.entries[index].descriptor;
      Socket* socket = list_.findings[index].source == Source::kKernel ? socket_at(descriptor) : nullptr;
      channel::Slot* slot = socket != nullptr ? socket->slot.load() : nullptr;
      if (slot == nullptr || !socket->kernel_news.is_set() || !is_running(socket->incoming(*slot))) continue;
      socket->kernel_news.clear();
      const bool is_stale = poll_now(descriptor, POLLIN | POLLPRI | POLLRDHUP) == 0;
      if (!is_stale) socket->kernel_news.set();
      has_dropped |= is_stale;
    }
    return has_dropped;
  }

  void leave_rings() {
    front::this_thread().waits.deaf_sleeps = 0;
    const Locked locked(process_lock);
    for (const PollList::Entry& entry : std::span(list_.entries, list_.count)) {
      Socket* socket = socket_at(entry.descriptor);
      if (socket == nullptr || !socket->is(State::kRing)) continue;
      socket->offering.not_before = rough_now() + kStayOnTcp;
      socket->offering.found_no_bells = true;
      end_rings(*socket);
    }
  }

  long sleep_on_futex(size_t own, const Companions& companions) {
    Socket* socket = keep_open(own);
    const OnExit released([this] { untell_files(); });
    channel::Slot* slot = socket != nullptr ? socket->slot.load() : nullptr;
    if (slot == nullptr) return 0;
    has_slept_ = true;
    const uint32_t wanted = list_.entries[own].events;
    const auto is_over = [&] {
      return (ring_events(*socket, *slot) & wanted) != 0 || !rings_tell_all(*socket, *slot, wanted) ||
             socket->slot.load() != slot;
    };
    bool was_interrupted = false;
    {
      RingSleep sleep(*socket->mapping, socket->incoming(*slot), socket->kernel_news, socket->descriptor,
                      companions.empty() ? nullptr : &companions);
      sleep.until(deadline_, is_over);
      was_dismissed_ = sleep.is_dismissed();
      was_interrupted = sleep.was_interrupted();
    }
    const long ready = survey_once() > 0 && for_kernel_ == 0 ? 1
                       : for_kernel_ > 0                     ? ask_kernel(0, nullptr)
                                                             : 0;
    // A companion may have been ready all along.
    if (was_interrupted && ready == 1 && list_.entries[own].revents != 0) return end_for_signal();
    return ready == 0 && signal_is_held() ? -EINTR : ready;
  }

  // When the oldest unread ring bytes arrived, or `oldest` if that is earlier.
  [[nodiscard]] uint64_t oldest_stamp(uint64_t oldest) const {
    for (const PollList::Entry& entry : std::span(list_.entries, list_.count)) {
      const Socket* socket = (entry.events & kReadable) != 0 ? socket_at(entry.descriptor) : nullptr;
      channel::Slot* slot = socket != nullptr ? socket->slot.load() : nullptr;
      if (slot != nullptr && channel::has_unread(socket->incoming(*slot)))
        oldest = std::min(oldest, stamp_of(socket->incoming(*slot)));
    }
    return oldest;
  }

  [[nodiscard]] bool has_ring_sockets() const {
    return has_rings_ &&
           std::any_of(list_.entries, list_.entries + list_.count, [](const PollList::Entry& entry) {
             const Socket* socket = socket_at(entry.descriptor);
             return socket != nullptr && socket->slot.load() != nullptr;
           });
  }

  // As the kernel does for a file under a call, though another thread closes it. Null if it is closed
  // already.
  Socket* keep_open(size_t index) {
    PollList::Finding& finding = list_.findings[index];
    const int descriptor = list_.entries[index].descriptor;
    if (*channel::single_threaded != 0) return socket_at(descriptor);
    finding.file = acquire(Kind::kSocket, descriptor);
    finding.is_kept = finding.file != nullptr;
    finding.was_open |= finding.is_kept;
    return static_cast<Socket*>(finding.file);
  }

  // Sees to it that any ring bytes wake the sleeper. False if the bells have failed.
  bool tell_files(BellSet* bells) {
    needed_ = {};
    for (size_t index = 0; index < list_.count; ++index) {
      PollList::Finding& finding = list_.findings[index];
      finding.file = finding.source != Source::kNone ? file_at(list_.entries[index].descriptor) : nullptr;
      const Kind kind = finding.file != nullptr ? finding.file->kind : Kind::kFree;
      if (kind == Kind::kEpoll && (list_.entries[index].events & kReadable) != 0) {
        finding.in_place = begin_polling(as_set(*finding.file));
        finding.told = kind;
      }
      if (kind != Kind::kSocket || keep_open(index) == nullptr) continue;
      auto& socket = static_cast<Socket&>(*finding.file);
      if (bells != nullptr && socket.slot.load() != nullptr) {
        needed_.add(index_of(*socket.mapping));
      } else {
        begin_kernel_wait(socket);
        finding.told = kind;
      }
    }
    needed_.for_each([&](Mapping& mapping) {
      does_without_bells_ |= !bells->add(mapping);
      want(mapping.doorbell(), Asker::kOther, Want::kBellAtOnce);
    });
    fence();
    return bells == nullptr || !does_without_bells_;
  }

  // A set may have been closed meanwhile. Its memory still holds one of its kind.
  void untell_files() {
    for (PollList::Finding& finding : std::span(list_.findings, list_.count)) {
      const Kind told = std::exchange(finding.told, Kind::kFree);
      if (told == Kind::kSocket) end_kernel_wait(static_cast<Socket&>(*finding.file));
      if (told == Kind::kEpoll) end_polling(as_set(*finding.file), finding.in_place, false);
      if (std::exchange(finding.is_kept, false)) release(*finding.file);
    }
  }

  PollList& list_;
  Deadline& deadline_;
  const void* signal_mask_;
  bool for_select_;
  bool has_rings_ = false;
  bool has_slept_ = false;
  bool sleeps_in_select_ = false;
  bool has_asked_ = false;           // the kernel, since it began to spin
  bool has_checked_news_ = false;    // for being stale, in this call
  bool was_dismissed_ = false;       // from its company, so it takes its next sleep alone
  bool is_deaf_ = false;             // it is about to sleep on the kernel alone
  bool does_without_bells_ = false;  // for the rest of the call
  size_t for_kernel_ = 0;            // how many entries the kernel must be asked about
  int64_t look_again_at_ = Deadline::kNever;
  int64_t idle_at_ = 0;  // when it gives up its BellSet
  MappingSet needed_;    // the channels whose bells it waits for
};

// The kernel's own check. Only a list of some length is likely to fail it.
bool exceeds_descriptor_limit(size_t count) {
  constexpr size_t kShortList = 16;
  rlimit limit{};
  return count > kShortList && sys(SYS_prlimit64, 0, RLIMIT_NOFILE, nullptr, &limit) == 0 &&
         count > limit.rlim_cur;
}

}  // namespace

PollList::PollList(size_t capacity) {
  char* memory = few_;
  if (capacity > kOnStack) {
    if (capacity > kMaxDescriptors) return;
    size_class_ = std::bit_width(std::max<size_t>((capacity + 1) * kBytesEach, 4096) - 1);
    memory = static_cast<char*>(poll_memory.take(size_class_));
    if (memory == nullptr) return;
  }
  findings = reinterpret_cast<Finding*>(memory);
  entries = reinterpret_cast<Entry*>(findings + capacity);
  asked = reinterpret_cast<pollfd*>(entries + capacity);
}

PollList::~PollList() {
  if (size_class_ >= 0 && has_memory()) poll_memory.give_back(findings, size_class_);
}

// A socket can take a slot during the call only if another thread gives it one.
bool PollList::is_kernels_alone(int64_t timeout) const {
  const bool cannot_change = timeout == 0 || *channel::single_threaded != 0;
  return std::all_of(entries, entries + count, [this, cannot_change](const Entry& entry) {
    const File* file = file_at(entry.descriptor);
    return file == nullptr || (cannot_change && count == 1 && file->kind == Kind::kSocket &&
                               kernel_tells_all(static_cast<const Socket&>(*file)));
  });
}

long PollList::wait(Deadline& deadline, const void* signal_mask, bool for_select) {
  for (size_t index = 0; index < count; ++index)
    findings[index] = {entries[index].descriptor < 0 ? Source::kNone : Source::kKernel,
                       Kind::kFree,
                       false,
                       false,
                       -1,
                       nullptr};
  front::this_thread().wait_mask = signal_mask;
  return Poll(*this, deadline, signal_mask, for_select).run();
}

long poll_descriptors(const Call& call) {
  static_assert(sizeof(PollList::Entry) == sizeof(pollfd));
  auto* programs = pointer<pollfd>(call.arg[0]);
  const bool is_ppoll = call.number == SYS_ppoll;
  const size_t count = static_cast<uint32_t>(call.arg[1]);
  const int64_t timeout =
      is_ppoll ? read_timeout(pointer<timespec>(call.arg[2])) : Deadline::milliseconds(call.arg[2]);
  if (timeout < 0 || (is_ppoll && call.arg[3] != 0 && call.arg[4] != sizeof(uint64_t)) ||
      exceeds_descriptor_limit(count))
    return kPass;
  PollList list(count);
  if (!list.has_memory()) return -ENOMEM;
  list.count = count;
  list.is_plain_poll = !is_ppoll;
  if (!copy(list.entries, programs, count * sizeof(pollfd)) || list.is_kernels_alone(timeout)) return kPass;
  Deadline deadline(timeout);
  const long result = list.wait(deadline, is_ppoll ? pointer<void>(call.arg[3]) : nullptr, false);
  if (result < 0 && result != -EINTR) return result;
  for (size_t index = 0; index < count; ++index) {
    if (!copy(&programs[index].revents, &list.entries[index].revents, sizeof(short))) return -EFAULT;
  }
  if (is_ppoll && call.arg[2] != 0 && deadline.has_started()) {
    const timespec remaining = to_timespec(deadline.remaining());
    copy(pointer<void>(call.arg[2]), &remaining, sizeof remaining);
  }
  return result;
}

void forget_poll_memory_holder() {
  poll_memory.forget_holder();
}

}  // namespace nearwire::guest
