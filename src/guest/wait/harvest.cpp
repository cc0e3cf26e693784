// Finding the sockets that the other sides have marked in their doorbells.
//
// Almost all that this costs is cache misses. So the marked sockets go through the steps together, and each
// step prefetches for the next.
#include <iterator>

#include "guest/socket/prefetch.hpp"
#include "guest/socket/readiness.hpp"
#include "guest/wait/epoll.hpp"

namespace nearwire::guest {
namespace {

class Harvest {
 public:
  explicit Harvest(EpollSet& awake) : awake_(awake) {}

  void take_marks(Mapping& mapping) {
    for (uint32_t word = 0; word < channel::kReadyWords; ++word) {
      Atomic<uint64_t>& ready = mapping.doorbell().ready[word];
      const uint64_t seen = ready.load();
      if (seen == 0) continue;
      // A connection that is heard twice running keeps its mark, and so is looked at on every turn. Its
      // writer then only reads the doorbell, which saves that line two crossings a message.
      const uint32_t first = word * 64 + __builtin_ctzll(seen);
      if ((seen & (seen - 1)) == 0 && name_of(mapping, first) == awake_.last_heard.load()) {
        add(mapping, first);
        continue;
      }
      for (uint64_t bits = ready.exchange(0); bits != 0; bits &= bits - 1) {
        const uint32_t slot = word * 64 + __builtin_ctzll(bits);
        awake_.last_heard.store_release(name_of(mapping, slot));
        add(mapping, slot);
      }
    }
  }

  void finish() {
    for (uint32_t index = 0; index < count_; ++index) prefetch_record(marked_[index]);
    for (uint32_t index = 0; index < count_; ++index) notice(marked_[index]);
    count_ = 0;
  }

 private:
  struct Marked {
    Mapping* mapping;
    const channel::Ring* ring;
    Socket* socket;
  };

  // Never 0.
  static uint32_t name_of(const Mapping& mapping, uint32_t slot) {
    return index_of(mapping) * channel::kSlots + slot + 1;
  }

  void add(Mapping& mapping, uint32_t slot) {
    Socket* socket = mapping.sockets[slot].load();
    if (socket == nullptr) return awake_.last_heard.store_release(0);
    const channel::Ring& ring = mapping.shared->slots[slot].ring[mapping.side];
    __builtin_prefetch(&ring);
    prefetch_socket(*socket);
    marked_[count_++] = {&mapping, &ring, socket};
    if (count_ == std::size(marked_)) finish();
  }

  static void prefetch_record(const Marked& marked) {
    if (!has_unread(*marked.ring)) return;
    const uint32_t chunk = channel::Tail{marked.ring->tail.load()}.newest();
    channel::prefetch_record(*marked.mapping->shared, chunk);
    __builtin_prefetch(&marked.mapping->shared->free_chunks[chunk / channel::kChunksPerBlock], 1);
  }

  void notice(const Marked& marked) {
    const bool running = is_running(*marked.ring);
    if (!running) awake_.kernel_is_due.store_release(true);
    // Such a mark would be news on every turn.
    if (!running || marked.socket->throttled.load()) awake_.last_heard.store_release(0);
    notice_mark(*marked.socket, awake_);
  }

  EpollSet& awake_;
  uint32_t count_ = 0;
  Marked marked_[16];
};

}  // namespace

void harvest(const MappingSet& from, EpollSet& awake) {
  from.for_each([](const Mapping& mapping) { __builtin_prefetch(&mapping.doorbell()); });
  Harvest harvest(awake);
  from.for_each([&](Mapping& mapping) { harvest.take_marks(mapping); });
  harvest.finish();
}

}  // namespace nearwire::guest
