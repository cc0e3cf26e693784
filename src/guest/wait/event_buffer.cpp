#include "guest/wait/event_buffer.hpp"

#include <optional>

#include "guest/sys/fault_signals.hpp"
#include "guest/sys/signals.hpp"
#include "guest/sys/warming.hpp"

// It changes nothing, and survives a fault as `copy` does.
extern "C" bool nearwire_can_write(void* address);

namespace nearwire::guest {

// A mapping, in which the entries follow this.
struct SavedArray {
  const void* original;
  size_t room;
  size_t count;  // less than `room` if the rest could not be read

  static size_t bytes_for(size_t room) { return sizeof(SavedArray) + room * sizeof(epoll_event); }
  epoll_event* entries() { return reinterpret_cast<epoll_event*>(this + 1); }
};

namespace {

void discard(SavedArray* saved) {
  if (saved != nullptr) sys(SYS_munmap, saved, SavedArray::bytes_for(saved->room));
}

SavedArray* exchange_saved_array(Thread& thread, SavedArray* other) {
  return __atomic_exchange_n(&thread.waits.events.saved_array, other, __ATOMIC_SEQ_CST);
}

// With a margin for registrations that are made during the wait, or that have outlived their descriptors.
size_t most_events(const EpollSet& set) {
  constexpr size_t kMostOfOthers = 1 << 16;
  const size_t known = size_t{set.by_data.count()} + set.scanned_count + set.unscanned_count;
  return 2 * known + (set.shared != nullptr && has_changed_elsewhere(set) ? kMostOfOthers : 24);
}

size_t count_writable(std::span<epoll_event> array) {
  const auto first = reinterpret_cast<uintptr_t>(array.data());
  for (size_t offset = 0; offset < array.size_bytes(); offset += kPageBytes - (first + offset) % kPageBytes) {
    if (!nearwire_can_write(pointer<void>(word(first + offset)))) return offset / sizeof(epoll_event);
  }
  return array.size();
}

// With no memory it stays as it is, and the other events are left to the next wait.
[[gnu::cold, gnu::noinline]] void enlarge(EventMemory& memory, size_t count) {
  const size_t bytes = (2 * count * sizeof(epoll_event) / kPageBytes + 1) * kPageBytes;
  void* const larger = map_private(bytes);
  if (larger == nullptr) return;
  // In this order, since another thread may fork meanwhile, and the child would use this record again.
  void* const old = __atomic_exchange_n(&memory.start, larger, __ATOMIC_SEQ_CST);
  const size_t old_bytes = std::exchange(memory.bytes, bytes);
  if (old != nullptr) sys(SYS_munmap, old, old_bytes);
}

}  // namespace

[[gnu::hot]] std::span<epoll_event> EventBuffer::stand_in_for(std::span<epoll_event> array,
                                                              const EpollSet& set, Thread& thread) {
  const size_t count = count_writable(array.first(std::min(array.size(), most_events(set))));
  if (count == 0) return array;
  if (count <= std::size(few_)) return {few_, count};
  EventMemory& memory = thread.waits.events;
  if (memory.bytes < count * sizeof(epoll_event)) enlarge(memory, count);
  if (memory.bytes == 0) return few_;
  return {static_cast<epoll_event*>(memory.start), std::min(count, memory.bytes / sizeof(epoll_event))};
}

[[gnu::hot]] uint32_t deliver_events(EpollSet& set, std::span<const epoll_event> events, epoll_event* array) {
  uint32_t count = 0;
  while (count < events.size() && copy(array + count, &events[count], sizeof *array)) ++count;
  for (const epoll_event& refused : events.subspan(count)) raise_again(set, refused);
  return count;
}

// The thread may have ended its wait meanwhile, and freed the array. The copy then lies unused until its
// next.
void save_direct_arrays(const EpollSet& set) {
  Thread& caller = front::this_thread();
  std::optional<CatchingFaults> catching;
  if (caller.faults.state < FaultSignals::kOpen) catching.emplace(caller);
  for (Thread* thread = newest_thread(); thread != nullptr; thread = thread->older) {
    if (thread == &caller || thread->note.descriptor != set.descriptor || thread->note.use != Use::kWaits)
      continue;
    const auto* array = static_cast<const epoll_event*>(thread->direct_wait_array);
    const size_t room = std::clamp(static_cast<int>(thread->direct_wait_room), 0, kMaxDescriptors);
    auto* saved = static_cast<SavedArray*>(map_private(SavedArray::bytes_for(room)));
    if (saved == nullptr) continue;
    *saved = {array, room, 0};
    while (saved->count < room && copy(saved->entries() + saved->count, array + saved->count, sizeof *array))
      ++saved->count;
    discard(exchange_saved_array(*thread, saved));
  }
}

void restore_direct_array(Thread& thread, epoll_event* array, size_t from, size_t to) {
  SavedArray* const saved = exchange_saved_array(thread, nullptr);
  const size_t end = saved != nullptr && saved->original == array ? std::min(to, saved->count) : 0;
  if (from < end) copy(array + from, saved->entries() + from, (end - from) * sizeof *array);
  discard(saved);
}

}  // namespace nearwire::guest
