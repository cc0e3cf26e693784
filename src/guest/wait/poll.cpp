#include "guest/wait/poll.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "guest/link/session.hpp"
#include "guest/socket/readiness.hpp"
#include "guest/wait/epoll.hpp"
#include "guest/wait/epoll_bells.hpp"

namespace nearwire::guest {
namespace {

// A long list leaves out of the kernel's poll the sockets whose rings tell all, except this often. That
// delays only an error of which neither the peer nor the agent knows.
constexpr size_t kLongList = 16;
constexpr int64_t kFullPollInterval = 20 * kMillisecond;
// The kernel takes about a microsecond for each socket, so a very long list waits longer.
constexpr int64_t kIntervalPerEntry = 20 * kMicrosecond;

struct ManyEntries {
  pollfd entries[PollList::kMost + 1];
  PollList::Note notes[PollList::kMost];
};

Atomic<ManyEntries*> spare_entries[16];  // by thread

Atomic<ManyEntries*>& own_spare_entries() {
  return spare_entries[thread_number() % std::size(spare_entries)];
}

// A bell is always readable, so poll cannot wait for one. It waits for an epoll set of bells instead.
struct Sleeper {
  Atomic<bool> busy;
  bool is_open;
  int epoll;
  MappingSet bells;
};

// Threads past this many sleep a millisecond at a time.
constinit Sleeper sleepers[64]{};

Sleeper* take_sleeper() {
  for (Sleeper& sleeper : sleepers) {
    if (!sleeper.busy.load() && !sleeper.busy.exchange(true)) return &sleeper;
  }
  return nullptr;
}

void open_sleeper(Sleeper& sleeper) {
  const Locked locked(process_lock);
  if (sleeper.is_open || live_mappings.empty()) return;
  sleeper.epoll = make_private(sys(SYS_epoll_create1, EPOLL_CLOEXEC));
  sleeper.is_open = sleeper.epoll >= 0 && watch_bell(sleeper.epoll, process_bell(), Tag::kProcessBell);
  if (!sleeper.is_open) close_private(sleeper.epoll);
}

bool add_bell(Sleeper& sleeper, Mapping& mapping) {
  const Locked locked(process_lock);
  return sleeper.is_open && mapping.in_use && watch_bell(sleeper.epoll, mapping.bell, index_of(mapping)) &&
         sleeper.bells.add(index_of(mapping));
}

class Poll {
 public:
  Poll(PollList& list, Deadline& deadline, const void* signal_mask, bool for_select)
      : list_(list), deadline_(deadline), signal_mask_(signal_mask), for_select_(for_select) {}

  long run() {
    int64_t asked_at = 0;
    for (Spinner spinner(&deadline_);;) {
      attend();
      const long from_rings = survey();
      if (from_rings > 0 && rings_tell_all_) return from_rings;
      long result = 0;
      if (from_rings > 0 || deadline_.is_immediate()) {
        result = ask_kernel(0, -1);
      } else if (!has_rings_ || !spinner.again()) {
        result = sleep();
      } else if (!rings_tell_all_ && is_time_to_ask_kernel(asked_at)) {
        result = ask_kernel(0, -1);
        asked_at = rough_now();
      }
      if (result != 0 || deadline_.is_immediate() || expired_) return result;
    }
  }

 private:
  // Sets each entry's `revents` from what the guest knows, and returns how many have some.
  long survey() {
    long ready = 0;
    has_rings_ = false;
    rings_tell_all_ = true;
    look_again_at_ = Deadline::kNever;
    for (size_t index = 0; index < list_.count; ++index) {
      pollfd& entry = list_.entries[index];
      entry.events = list_.notes[index].events;
      entry.revents = static_cast<short>(entry.fd < 0 ? 0 : known_events(entry) & list_.notes[index].events);
      ready += entry.revents != 0 ? 1 : 0;
    }
    return ready;
  }

  uint32_t known_events(pollfd& entry) {
    File* file = file_at(entry.fd);
    if (file != nullptr && file->kind == File::Kind::kSocket)
      return socket_events(static_cast<Socket&>(*file), entry);
    rings_tell_all_ = false;
    if (file == nullptr || file->kind != File::Kind::kEpoll) return 0;
    auto& set = static_cast<EpollSet&>(*file);
    has_rings_ |= !set.mappings.empty();
    return has_ring_events(set, look_again_at_) ? kReadable : 0;
  }

  uint32_t socket_events(Socket& socket, pollfd& entry) {
    if (list_.count > 1 && socket.slot.load() == nullptr && socket.watches == nullptr) {
      socket.offering.lane = thread_number() % kLanes;
    }
    if ((entry.events & kWritable) != 0) socket.polled_for_room = true;
    if (channel::Slot* slot = socket.slot.load()) {
      has_rings_ = true;
      const auto wanted = static_cast<uint16_t>(entry.events);
      if ((wanted & kWritable) != 0 && is_throttled(socket)) {
        entry.events = static_cast<short>(wanted & ~kWritable);
        look_again_at_ = std::min(look_again_at_, stall_at(socket));
      }
      if (rings_tell_all(socket, *slot, wanted)) return ring_events(socket, *slot);
    }
    rings_tell_all_ = false;
    return has_buffered(socket) ? kReadable : 0;
  }

  // Replaces each entry's `revents` with the whole answer. `bells` is one more descriptor to wait for, or -1.
  long ask_kernel(int64_t timeout, int bells) {
    pollfd& own = list_.entries[list_.count];
    own = {bells, POLLIN, 0};
    const int64_t asked = timeout;
    if (leave_out_running_sockets()) timeout = std::min(timeout, full_poll_interval());
    timespec limit = to_timespec(timeout);
    const Call call = call_of(SYS_ppoll, list_.entries, list_.count + (bells >= 0 ? 1 : 0),
                              timeout == Deadline::kNever ? nullptr : &limit, signal_mask_, sizeof(uint64_t));
    const long result = timeout == 0 ? make(call) : front::block(call);
    if (result < 0 && result != -EINTR && result != kRestart) return result;
    timed_out_ = result == 0 && timeout == asked;
    if (own.revents == POLLIN && is_a(File::Kind::kPrivate, bells)) {
      epoll_event rung[64];
      sys(SYS_epoll_wait, bells, rung, 64, 0);
    }
    long ready = 0;
    for (size_t index = 0; index < list_.count; ++index) {
      pollfd& entry = list_.entries[index];
      PollList::Note& note = list_.notes[index];
      const auto wanted = static_cast<uint16_t>(note.events);
      if (result < 0) entry.revents = 0;
      if (std::exchange(note.left_out, false)) {
        entry.fd = note.descriptor;
        entry.revents =
            static_cast<short>(wanted & kWritable);  // a running ring has an empty kernel queue beside it
      }
      ready += amend(entry, wanted) ? 1 : 0;
    }
    return ready == 0 && result < 0 ? -EINTR : ready;
  }

  [[nodiscard]] int64_t full_poll_interval() const {
    return std::clamp(static_cast<int64_t>(list_.count) * kIntervalPerEntry, kFullPollInterval, kIdle);
  }

  // True if it has. Their peers ring for any news.
  bool leave_out_running_sockets() {
    if (list_.count <= kLongList || !has_rings_) return false;
    int64_t& polled_at = front::this_thread().waits.kernel_polled_at;
    if (rough_now() - polled_at >= full_poll_interval()) return polled_at = rough_now(), false;
    for (size_t index = 0; index < list_.count; ++index) {
      Socket* socket = socket_at(list_.entries[index].fd);
      channel::Slot* slot = socket != nullptr ? socket->slot.load() : nullptr;
      if (slot == nullptr ||
          !rings_tell_all(*socket, *slot, static_cast<uint16_t>(list_.notes[index].events)))
        continue;
      list_.notes[index].left_out = true;
      list_.entries[index].fd = -1;
    }
    return true;
  }

  bool amend(pollfd& entry, uint32_t wanted) {
    uint32_t events = static_cast<uint16_t>(entry.revents);
    File* file = file_at(entry.fd);
    const File::Kind kind = file != nullptr && events != POLLNVAL ? file->kind : File::Kind::kFree;
    if (kind == File::Kind::kSocket) events = amend_events(static_cast<Socket&>(*file), events, wanted);
    if (kind == File::Kind::kEpoll && has_ring_events(static_cast<EpollSet&>(*file), look_again_at_)) {
      events |= kReadable & wanted;
    }
    if (kind == File::Kind::kPrivate) events = POLLNVAL;
    const uint32_t counted = wanted | POLLNVAL | ((wanted & POLLIN) != 0 ? kAlwaysReported : 0) |
                             ((wanted & POLLOUT) != 0 ? POLLERR : 0);
    if (for_select_ && events != 0 && (events & counted) == 0) {
      entry.fd = -1;  // or the kernel would keep returning for it
      events = 0;
    }
    entry.revents = static_cast<short>(events);
    return events != 0;
  }

  long sleep() {
    const int64_t whole = deadline_.remaining();
    if (list_.count == 1 && rings_tell_all_ && signal_mask_ == nullptr && !idle_ && whole > 0)
      return sleep_on_ring(whole);
    Sleeper* sleeper = live_mappings.empty() ? nullptr : take_sleeper();
    MappingSet needed;
    tell_files(needed);
    const OnExit awake([&] {
      untell_files();
      if (sleeper != nullptr) sleeper->busy.store(false);
    });
    // With no channel to wait for, the process's bell still says when one is sealed and can be let go.
    if (sleeper != nullptr && !sleeper->is_open) open_sleeper(*sleeper);
    bool has_bells = true;
    needed.for_each([&](Mapping& mapping) {
      has_bells = has_bells && sleeper != nullptr &&
                  (sleeper->bells.has(index_of(mapping)) || add_bell(*sleeper, mapping));
      mapping.ask_for_bell();
    });
    int64_t timeout = survey() > 0 ? 0 : whole;
    if (look_again_at_ != Deadline::kNever)
      timeout = std::clamp<int64_t>(look_again_at_ - rough_now(), 0, timeout);
    if (!has_bells) timeout = std::min(timeout, kMillisecond);
    const long result = ask_kernel(timeout, sleeper != nullptr && sleeper->is_open ? sleeper->epoll : -1);
    expired_ = whole == 0 || (timed_out_ && timeout == whole);
    return result;
  }

  // One socket needs no bell, so threads that each wait for their own do not wake one another.
  long sleep_on_ring(int64_t timeout) {
    Socket* socket = socket_at(list_.entries[0].fd);
    channel::Slot* slot = socket != nullptr ? socket->slot.load() : nullptr;
    if (signal_is_held()) return -EINTR;
    if (look_again_at_ != Deadline::kNever)
      timeout = std::clamp<int64_t>(look_again_at_ - rough_now(), 0, timeout);
    const auto has_news = [&] { return survey() > 0 || !rings_tell_all_ || socket->slot.load() != slot; };
    idle_ =
        slot == nullptr || (!sleep_on(*socket, *slot, std::min(timeout, kIdle), has_news) && timeout > kIdle);
    return 0;
  }

  // Pairs with `attach` and `listen_to_mapping`: they publish the channel, and then look for sleepers.
  void tell_files(MappingSet& needed) {
    for (size_t index = 0; index < list_.count; ++index) {
      File*& told = list_.notes[index].told;
      told = file_at(list_.entries[index].fd);
      const File::Kind kind = told != nullptr ? told->kind : File::Kind::kFree;
      if (kind == File::Kind::kEpoll) {
        auto& set = static_cast<EpollSet&>(*told);
        set.sleepers.fetch_add(1);
        set.mappings.for_each([&](Mapping& mapping) { needed.add(index_of(mapping)); });
      } else if (kind != File::Kind::kSocket || !watch_blindly(static_cast<Socket&>(*told), needed)) {
        told = nullptr;
      }
    }
  }

  static bool watch_blindly(Socket& socket, MappingSet& needed) {
    const bool blind = socket.slot.load() == nullptr;
    if (blind) socket.blind_pollers.fetch_add(1);
    if (!blind || socket.slot.load() != nullptr) needed.add(index_of(*socket.mapping));
    return blind;
  }

  void untell_files() {
    for (size_t index = 0; index < list_.count; ++index) {
      File* told = list_.notes[index].told;
      if (told == nullptr) continue;
      // By address, since it may have been closed.
      const bool is_socket = told >= sockets.begin() && told < sockets.end();
      (is_socket ? static_cast<Socket*>(told)->blind_pollers : static_cast<EpollSet*>(told)->sleepers)
          .fetch_sub(1);
    }
  }

  PollList& list_;
  Deadline& deadline_;
  const void* signal_mask_;
  bool for_select_;
  bool has_rings_ = false;
  bool rings_tell_all_ = false;
  bool timed_out_ = false;
  bool expired_ = false;
  bool idle_ = false;
  int64_t look_again_at_ = Deadline::kNever;
};

}  // namespace

PollList::PollList(size_t capacity) {
  if (capacity <= kOnStack) {
    entries = few_entries_;
    notes = few_notes_;
  } else if (capacity <= kMost) {
    ManyEntries* many = own_spare_entries().exchange(nullptr);
    if (many == nullptr) many = static_cast<ManyEntries*>(map_private(sizeof *many));
    if (many == nullptr) return;
    entries = many->entries;
    notes = many->notes;
  }
}

void PollList::release() {
  if (entries == nullptr || entries == few_entries_) return;
  ManyEntries* surplus = own_spare_entries().exchange(reinterpret_cast<ManyEntries*>(entries));
  if (surplus != nullptr) sys(SYS_munmap, surplus, sizeof *surplus);
}

bool PollList::has_followed_files() const {
  return std::any_of(entries, entries + count,
                     [](const pollfd& entry) { return file_at(entry.fd) != nullptr; });
}

long PollList::wait(Deadline& deadline, const void* signal_mask, bool for_select) {
  for (size_t index = 0; index < count; ++index)
    notes[index] = {nullptr, entries[index].events, false, entries[index].fd};
  front::this_thread().wait_mask = signal_mask;
  return Poll(*this, deadline, signal_mask, for_select).run();
}

long poll_descriptors(const Call& call) {
  auto* programs = pointer<pollfd>(call.arg[0]);
  const bool timed_exactly = call.number == SYS_ppoll;
  const size_t count = static_cast<uint32_t>(call.arg[1]);
  const int milliseconds = static_cast<int>(call.arg[2]);
  const int64_t timeout = timed_exactly      ? read_timeout(pointer<timespec>(call.arg[2]))
                          : milliseconds < 0 ? Deadline::kNever
                                             : milliseconds * kMillisecond;
  PollList list(count);
  list.count = count;
  if (timeout < 0 || !list.has_memory() || !copy(list.entries, programs, count * sizeof(pollfd)) ||
      !list.has_followed_files()) {
    return kPass;
  }
  Deadline deadline(timeout);
  const long result = list.wait(deadline, timed_exactly ? pointer<void>(call.arg[3]) : nullptr, false);
  if (result < 0 && result != -EINTR) return result;
  for (size_t index = 0; index < count; ++index) {
    if (!copy(&programs[index].revents, &list.entries[index].revents, sizeof(short))) return -EFAULT;
  }
  if (timed_exactly && call.arg[2] != 0 && deadline.has_started()) {
    const timespec remaining = to_timespec(deadline.remaining());
    copy(pointer<void>(call.arg[2]), &remaining, sizeof remaining);
  }
  return result;
}

void wake_pollers() {
  if (std::any_of(std::begin(sleepers), std::end(sleepers),
                  [](const Sleeper& sleeper) { return sleeper.busy.load(); })) {
    ring_bell(process_bell());
  }
}

void remove_from_sleepers(const Mapping& mapping) {
  for (Sleeper& sleeper : sleepers) {
    if (!sleeper.bells.has(index_of(mapping))) continue;
    sleeper.bells.remove(index_of(mapping));
    sys(SYS_epoll_ctl, sleeper.epoll, EPOLL_CTL_DEL, mapping.bell, nullptr);
  }
}

void close_sleepers() {
  for (Sleeper& sleeper : sleepers) {
    if (!sleeper.is_open) continue;
    close_private(sleeper.epoll);
    sleeper.is_open = false;
    sleeper.bells = {};
  }
}

void forget_sleepers() {
  close_sleepers();
  for (Sleeper& sleeper : sleepers) {
    if (sleeper.busy.load()) sleeper.busy.store(false);
  }
}

}  // namespace nearwire::guest
