#include "guest/wait/ready_list.hpp"

#include <climits>

#include "guest/socket/arrival.hpp"
#include "guest/socket/echo.hpp"
#include "guest/socket/progress.hpp"
#include "guest/socket/warming.hpp"
#include "guest/wait/watches.hpp"

namespace nearwire::guest {
namespace {

void move_to_back(Watch& watch, uint64_t ready_at) {
  if (watch.set->last_ready == &watch && watch.ready_at <= ready_at) {
    watch.ready_at = ready_at;
    return;
  }
  unlist(watch);
  append(watch, ready_at);
}

// A mark with no bytes may be a slow reader's. True if it has listed the watch.
[[gnu::cold, gnu::noinline]] bool note_room(Watch& watch) {
  if (!has_early_room(static_cast<const Socket&>(*watch.target))) return false;
  watch.has_edge = true;
  watch.heard = 0;
  list(watch);
  return true;
}

// Lists the watch if bytes have come since it last had any, or room has. True if it did.
//
// The peer's stamp is kept between the last look at the doorbells and just after `now`, so a false one gains
// little. A watch that is still listed for bytes that have since been read takes its new place.
bool note_arrivals(Watch& watch, const channel::Ring& incoming, uint64_t now) {
  const uint32_t arrivals = channel::Tail{incoming.tail.load()}.written();
  if (std::exchange(watch.arrivals, arrivals) == arrivals || (watch.events & kReadable) == 0)
    return (watch.events & kWritable) != 0 && note_room(watch);
  watch.has_edge = true;
  const uint64_t stamp = stamp_of(incoming);
  if (watch.is_listed && (stamp <= watch.ready_at || watch.ready_at > watch.set->scanned_at)) return true;
  move_to_back(watch, std::max(std::min(stamp, now + 1), watch.set->scanned_at));
  return true;
}

// The socket's one watch, if that is in this set and the set is in no other. No other thread can then unlink
// it.
Watch* sole_watch(const Socket& socket, const EpollSet& set) {
  Watch* watch = __atomic_load_n(&socket.watches, __ATOMIC_RELAXED);
  const bool is_sole =
      watch != nullptr && watch->set == &set && watch->target == &socket && watch->next_of_target == nullptr;
  return is_sole && set.watches == nullptr ? watch : nullptr;
}

[[gnu::noinline]] void spread_mark(EpollSet& set, Socket& socket, uint64_t now) {
  if (socket.watches == nullptr) return;
  set.lock.unlock();
  {
    const Locked watched(socket.watches_lock);
    spread(socket, News::kArrivals, &set, now);
  }
  set.lock.lock();
}

struct Marked {
  Socket* socket;
  channel::Slot* slot;
  const Mapping* mapping;

  [[nodiscard]] const channel::Ring& incoming() const { return slot->ring[mapping->side]; }
};

// A seal asks this end to recall its own ring.
[[gnu::noinline]] void note_end_of_run(EpollSet& set, Socket& socket) {
  set.kernel_is_due = true;
  if (slot_is_spent(socket)) post_news(socket, SocketNews::kUnsettled);
}

// Almost all that this costs is cache misses: the slot and the socket, and then the watch and the bytes. So
// the marked sockets go through each step together, and the misses overlap.
void list_marked(EpollSet& set, std::span<const Marked> batch, uint64_t now) {
  for (const Marked& marked : batch) {
    __builtin_prefetch(marked.socket->watches, 1);
    channel::prefetch_record(*marked.mapping->shared, channel::Tail{marked.incoming().tail.load()}.newest());
  }
  for (const Marked& marked : batch) {
    // A mark on a ring that is not running says that the kernel has the news, or will have.
    if (!channel::is_running(marked.incoming())) note_end_of_run(set, *marked.socket);
    Watch* watch = sole_watch(*marked.socket, set);
    if (watch == nullptr) {
      spread_mark(set, *marked.socket, now);
    } else if (watch->is_guests && marked.socket->slot.load() == marked.slot) {
      note_arrivals(*watch, marked.incoming(), now);
    }
  }
}

[[gnu::flatten, gnu::noinline]] void list_full_batch(EpollSet& set, std::span<const Marked> batch,
                                                     uint64_t now) {
  list_marked(set, batch, now);
}

// Sorts the `count` watches from `rest` on, by `next_ready` alone, and leaves `rest` at the one after them.
[[gnu::hot]] Watch* merge_sort(Watch*& rest, uint32_t count) {
  if (count == 1) {
    Watch* only = rest;
    rest = std::exchange(only->next_ready, nullptr);
    return only;
  }
  Watch* left = merge_sort(rest, count / 2);
  Watch* right = merge_sort(rest, count - count / 2);
  Watch* first = nullptr;
  Watch** end = &first;
  while (left != nullptr && right != nullptr) {
    Watch*& earlier = right->ready_at < left->ready_at ? right : left;
    *end = earlier;
    end = &earlier->next_ready;
    earlier = earlier->next_ready;
  }
  *end = left != nullptr ? left : right;
  return first;
}

uint32_t events_of_inner_set(Watch& watch) {
  auto& inner = static_cast<EpollSet&>(*watch.target);
  const Locked locked(inner.lock);
  if (!watch.has_edge && (watch.events & EPOLLET) != 0) return 0;
  if (has_reportable(inner)) return watch.events & kReadable;
  return watch.has_edge ? poll_now(inner.descriptor, watch.events & kReadable) : 0;
}

// While the outgoing ring runs, a muted level-triggered watch stays listed and speaks for the kernel. The
// program usually changes it soon.
void review_muting(Watch& watch, const Socket& socket) {
  watch.has_edge = true;
  watch.is_muted = may_lag(watch) && is_surely_writable(socket);
  if (!watch.is_muted) align_kernel(watch);
}

// The rare half of `events_of`.
[[gnu::noinline]] uint32_t work_out_events(Watch& watch) {
  if (watch.shot != Watch::Shot::kArmed) return 0;
  if (watch.target->kind == File::Kind::kEpoll) return events_of_inner_set(watch);
  auto& socket = static_cast<Socket&>(*watch.target);
  if (!socket.is(State::kRing) || !is_running(socket.in.ring.ring())) ++watch.set->doubts;
  if (watch.is_muted) review_muting(watch, socket);
  const uint32_t wanted = watch.events & kEventBits;
  const bool is_level =
      (watch.events & EPOLLET) == 0 && ((wanted & kReadable) != 0 || socket.flow.owes_shutdown.load());
  // A recall may have ended since the kernel was asked.
  if (!watch.has_edge && !(is_level && (has_buffered(socket) || is_being_recalled(socket)))) return 0;
  const uint32_t heard = std::exchange(watch.heard, 0);
  const uint64_t sign = sign_of_room(socket, watch);
  const uint32_t events = heard != 0 && watch.heard_in == watch.set->batches
                              ? amend_events(socket, heard, wanted)
                              : current_events(socket, wanted);
  if ((events & kWritable) != 0 && writes_to_ring(socket)) socket.flow.room_shown.store_release(sign);
  if ((events & kReadable) == 0 && (wanted & kReadable) != 0 && may_echo(socket)) expect_true_edge(socket);
  if ((events & POLLERR) != 0 && is_edge_triggered(watch) && socket.slot.load() != nullptr)
    watch.has_shown_reset |= (poll_now(socket.descriptor, 0) & POLLERR) == 0;
  return events;
}

// What a listed watch would report now. The usual one wants bytes, and has a ring that is running.
uint32_t events_of(Watch& watch) {
  if (watch.shot != Watch::Shot::kArmed || watch.is_muted || watch.target->path != Path::kRing) [[unlikely]]
    return work_out_events(watch);
  const auto& socket = static_cast<const Socket&>(*watch.target);
  // Whether it runs is read last, since another thread may seal the ring and then leave the slot.
  const channel::Ring& incoming = socket.in.ring.ring();
  uint32_t events = has_unread(incoming) ? kReadable : 0;
  if (!is_running(incoming) || socket.kernel_news.is_set_for_waits() || socket.slot.load() == nullptr)
      [[unlikely]]
    return work_out_events(watch);
  if (may_call_unseen && events != 0 && is_surely_closed_unseen(socket)) [[unlikely]]
    return 0;
  if ((watch.events & kWritable) != 0) {
    if (!is_running(socket.out.ring.ring()) || !socket.out.kernel_has_room.load())
      return work_out_events(watch);
    events |= kWritable;
  }
  const bool has_news =
      watch.has_edge || ((watch.events & EPOLLET) == 0 && (events & watch.events & kReadable) != 0);
  return has_news ? events & watch.events : 0;
}

// The watch has nothing more to report for now.
void retire(Watch& watch) {
  watch.has_edge = false;
  if (!watch.is_muted) unlist(watch);
  if (watch.kernel_events == 0 && watch.shot == Watch::Shot::kArmed) align_kernel(watch);
}

// The kernel's registration may stay armed only if whatever it reports is sure to be absorbed.
void fire(Watch& watch) {
  watch.shot = Watch::Shot::kFired;
  watch.is_muted = false;
  if (watch.has_twin || watch.set->is_seen_outside || watch.set->bells_apart < 0) align_kernel(watch);
}

// The kernel's event has only the program's data. Where that may not be unique, the kernel's socket is asked
// whether the event could be its own. If two registrations could both have given it, either will do.
bool is_origin(Watch& watch, uint32_t events) {
  if (!watch.has_twin && !has_changed_elsewhere(*watch.set)) return true;
  if (watch.heard_in == watch.set->batches || (events & ~watch.kernel_events) != 0) return false;
  const uint32_t now = poll_now(watch.target->descriptor, watch.kernel_events & kEventBits);
  return (watch.events & EPOLLONESHOT) != 0 ? (events & ~now) == 0 : events == now;
}

// The same, where a twin that has gone must not take the event.
bool claims(Watch& watch, uint32_t events) {
  return is_origin(watch, events) || (watch.has_twin && !confirm_twin(watch) && is_origin(watch, events));
}

// The watch goes back to the kernel once it has heard that.
[[gnu::noinline]] bool hears_echo(Watch& watch, Socket& socket, uint32_t events) {
  note_any_recall(socket);
  if (!socket.is(State::kRing) && !watch.has_heard_echo && socket.flow.echo.load() != 0) {
    watch.has_heard_echo = true;
    post_news(socket, SocketNews::kLeftSlot);
  }
  return (events & ~(kReadable | kWritable)) == 0 && watch.set->shared == nullptr &&
         !has_missed_arrivals(watch, socket) && is_echo(socket, watch, (watch.events & kWritable) != 0);
}

// When the peer's FIN came at the latest, or 0. Without a ticket, the kernel dates only the last segment, to
// a tick of its clock.
uint64_t time_of_fin(const Socket& socket) {
  if (const uint64_t exact = time_of_kernels_end(socket)) return exact;
  constexpr int64_t kLongestTick = 10 * kMillisecond;
  tcp_info info{};
  get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info);
  const bool has_fin = static_cast<TcpState>(info.tcpi_state) == TcpState::kCloseWait;
  return has_fin ? ticks_ago(info.tcpi_last_ack_recv * kMillisecond - kLongestTick) : 0;
}

// The kernel's events have no time, and are found after any ring bytes. But a peer that closes stamps its
// slot. One that is killed leaves its ring running, until the agent hears of that.
[[gnu::noinline]] bool list_for_end(Watch& watch) {
  const Socket* socket = socket_of(watch);
  if (socket == nullptr) return false;
  channel::Slot* slot = socket->slot.load();
  uint64_t ended_at = time_of_peers_end(*socket);
  if (ended_at == 0 && (slot == nullptr || !is_running(socket->incoming(*slot)))) return false;
  if (ended_at == 0 || ended_at == kUnstampedEnd) ended_at = time_of_fin(*socket);
  watch.has_heard_end = ended_at != 0 || slot == nullptr;
  if (ended_at == 0) return false;
  ended_at = std::min(ended_at, watch.is_listed ? watch.ready_at : ticks_now());
  unlist(watch);
  append(watch, ended_at);
  return true;
}

}  // namespace

[[gnu::hot, gnu::flatten]] void take_marks(EpollSet& set, std::span<const ScannedWord> words, uint64_t now) {
  using channel::Doorbell;
  Marked batch[16];
  Marked* end = batch;
  for (const ScannedWord word : words) {
    if (word.marks->load() == 0) continue;
    const Mapping& mapping = *word.mapping;
    const size_t first =
        (reinterpret_cast<uintptr_t>(word.marks) % sizeof(Doorbell) - offsetof(Doorbell, ready)) * CHAR_BIT;
    for (uint64_t marks = word.marks->exchange(0); marks != 0; marks &= marks - 1) {
      const size_t slot = first + __builtin_ctzll(marks);
      *end = {mapping.sockets.at(slot), &mapping.shared->slots[slot], &mapping};
      if (end->socket == nullptr) continue;
      __builtin_prefetch(end->slot);
      __builtin_prefetch(end->socket);
      __builtin_prefetch(&end->socket->in, 1);
      if (++end == std::end(batch)) list_full_batch(set, {batch, std::exchange(end, batch)}, now);
    }
  }
  list_marked(set, {batch, end}, now);
}

[[gnu::hot]] void take_marks(EpollSet& set, Mapping& mapping, uint64_t now) {
  if (const uint64_t marks = mapping.doorbell().ready[0].load()) {
    if (const Socket* first = mapping.sockets.at(__builtin_ctzll(marks))) warm_socket(*first);
  }
  ScannedWord words[channel::kReadyWords];
  for (uint32_t index = 0; index < channel::kReadyWords; ++index)
    words[index] = {&mapping.doorbell().ready[index], &mapping};
  take_marks(set, words, now);
}

// Only what was listed since the last look at the doorbells can be out of order.
[[gnu::hot]] void sort_ready_list(EpollSet& set, uint64_t from) {
  set.is_unsorted = false;
  Watch* before = set.last_ready;
  uint32_t count = 0;
  for (; before != nullptr && before->ready_at >= from; before = before->previous_ready) ++count;
  if (count < 2) return;
  Watch*& first = before != nullptr ? before->next_ready : set.first_ready;
  Watch* rest = first;
  first = merge_sort(rest, count);
  for (Watch* watch = first; watch != nullptr; watch = watch->next_ready)
    watch->previous_ready = std::exchange(before, watch);
  set.last_ready = before;
}

// A level-triggered watch goes to the back, as in the kernel.
[[gnu::hot, gnu::flatten]] long report_ready_list(EpollSet& set, std::span<epoll_event> array) {
  const Watch* const last = set.last_ready;
  long count = 0;
  for (Watch* next = set.first_ready; next != nullptr && count < std::ssize(array);) {
    Watch& watch = *next;
    next = &watch == last ? nullptr : watch.next_ready;
    if (watch.ready_at > set.scanned_at) continue;
    const epoll_event event{events_of(watch), {.u64 = watch.data}};
    if (event.events != 0) {
      if (!copy(&array[count], &event, sizeof event)) return count > 0 ? count : -EFAULT;
      ++count;
      if ((watch.events & (EPOLLET | EPOLLONESHOT)) == 0) {
        watch.has_edge = false;
        move_to_back(watch, set.scanned_at);
        continue;
      }
      if ((watch.events & EPOLLONESHOT) != 0) fire(watch);
    }
    retire(watch);
  }
  return count;
}

[[gnu::hot, gnu::flatten]] bool has_reportable_watch(EpollSet& set) {
  for (Watch* next = set.first_ready; next != nullptr;) {
    Watch& watch = *std::exchange(next, next->next_ready);
    if (events_of(watch) != 0) return true;
    retire(watch);
  }
  return false;
}

[[gnu::hot]] Absorbed absorb(EpollSet& set, const epoll_event& event) {
  Watch* found = set.by_data.chain_of(event.data.u64);
  for (; found != nullptr && found->is_guests; found = found->by_data.next) {
    if (found->data == event.data.u64 && claims(*found, event.events)) break;
  }
  if (found == nullptr || !found->is_guests) return Absorbed::kNo;
  Watch& watch = *found;
  if ((event.events & POLLHUP) != 0 && std::exchange(watch.has_shown_reset, false)) return Absorbed::kYes;
  const bool was_exact = watch.kernel_events == (watch.events | kAlwaysReported);
  watch.heard = was_exact && (event.events & ~watch.kernel_events) == 0 ? event.events : 0;
  watch.heard_in = set.batches;
  if ((watch.kernel_events & EPOLLONESHOT) != 0) {
    watch.kernel_events = 0;
    if (set.shared != nullptr) count_change(set);
  }
  if (Socket* socket = socket_of(watch); socket != nullptr && (event.events & ~kWritable) != 0) {
    socket->kernel_news.set();
    if (is_edge_triggered(watch) && hears_echo(watch, *socket, event.events)) return Absorbed::kYes;
  }
  // A one-shot is armed again only if it turns out to have nothing to report.
  if ((watch.events & EPOLLONESHOT) == 0) align_kernel(watch);
  watch.has_edge = true;
  const bool is_end = (event.events & ~kWritable) != 0 && !watch.has_heard_end && list_for_end(watch);
  list(watch);
  return is_end ? Absorbed::kAsEnd : Absorbed::kYes;
}

void spread(File& file, News news, const EpollSet* awake, uint64_t now) {
  for (Watch* watch = file.watches; watch != nullptr; watch = watch->next_of_target) {
    EpollSet& set = *watch->set;
    {
      const Locked locked(set.lock);
      if (!watch->is_guests || watch->shot != Watch::Shot::kArmed) continue;
      if (news == News::kArrivals) {
        // The watches' lock keeps the socket from taking another slot meanwhile.
        auto& socket = static_cast<Socket&>(file);
        channel::Slot* slot = socket.slot.load();
        if (slot == nullptr || !note_arrivals(*watch, socket.incoming(*slot), now)) continue;
      } else {
        const Socket* socket = socket_of(*watch);
        if ((watch->events & kReadable) == 0 && !(socket != nullptr && socket->flow.owes_shutdown.load()))
          continue;
        watch->has_edge = true;
      }
      list(*watch);
      if (&set != awake) wake_a_sleeper(set);
    }
    if (set.watches == nullptr) continue;
    const Locked watched(set.watches_lock);
    spread(set, News::kEdge, awake);
  }
}

}  // namespace nearwire::guest
