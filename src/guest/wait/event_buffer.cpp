#include "guest/wait/event_buffer.hpp"

#include "guest/sys/signals.hpp"
#include "guest/sys/warming.hpp"

// It changes nothing, and survives a fault as `copy` does.
extern "C" bool nearwire_can_write(void* address);

namespace nearwire::guest {
namespace {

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

}  // namespace nearwire::guest
