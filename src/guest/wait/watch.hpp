// One registration in an epoll set, and the hash tables in which a set finds it.
#pragma once

#include <sys/epoll.h>

#include <span>
#include <utility>

#include "guest/sys/slab.hpp"
#include "guest/sys/table.hpp"

namespace nearwire::guest {

struct EpollSet;

inline constexpr uint32_t kEventBits = 0xffff;  // the rest are modes, such as EPOLLET

struct IndexLink {
  Watch* next;
  Watch** from;
};

// It joins and leaves its target's list under both the target's watches_lock and the set's lock. All else is
// under the set's lock.
struct alignas(128) Watch {
  EpollSet* set;  // null while it is free
  File* target;   // null if the guest does not follow the file. It then only tells of a twin
  Watch* next_of_target;
  uint64_t data;
  Watch* next_ready;
  Watch* previous_ready;
  uint64_t ready_at;  // the tick by which the ready list is ordered
  uint32_t events;    // as the program last gave them
  union {
    uint32_t arrivals;  // the incoming ring's count of bytes, when that last raised an edge
    uint32_t inode;     // of a file that is no target, or 0
  };

  bool is_guests;
  bool keeps_ring_shut;  // it is counted among the socket's kernel waiters
  bool is_listed;        // on the ready list
  bool has_edge;         // something has happened since it was last reported
  bool is_muted;  // it stays listed, because the guest and not the kernel is to say that it is writable
  bool has_shown_reset;  // for lost bytes, which the kernel's socket has yet to get
  bool has_twin;         // another registration in the set may have the same data
  enum class Shot : uint8_t {
    kArmed,    // as is every watch without EPOLLONESHOT
    kFired,    // it is silent until the program changes it
    kUnknown,  // it was armed as the kernel's, and may have fired unseen
    kRemoved,  // by the program, though the kernel may not know that yet
  } shot;
  uint16_t heard;           // the mask that the kernel last gave, or 0 if that cannot be trusted
  bool has_heard_end : 1;   // of its socket's stream
  bool has_heard_echo : 1;  // or any other event of the kernel's, since its socket's rings were sealed
  bool tells_once;          // its file tells of an event only to the first poll
  uint32_t kernel_events;   // as the kernel has them. 0 if it will report nothing
  int descriptor;
  uint32_t heard_in;  // the batch of the kernel's events that had it
  SlabPlace slab;
  IndexLink by_data;
  IndexLink by_descriptor;
};

static_assert(sizeof(Watch) == 128);

inline bool is_edge_triggered(const Watch& watch) {
  return (watch.events & (EPOLLET | EPOLLONESHOT)) == EPOLLET;
}

// A chained hash table that grows. In each chain the guest's watches come first.
template <IndexLink Watch::*kLink, auto kKey>
class WatchIndex {
 public:
  [[nodiscard]] Watch* chain_of(uint64_t key) { return bucket_of(key); }
  [[nodiscard]] uint32_t count() const { return count_; }

  void add(Watch& watch) {
    if (++count_ > 2 * buckets().size()) grow();
    link(watch);
  }

  void remove(Watch& watch) {
    const IndexLink link = watch.*kLink;
    *link.from = link.next;
    if (link.next != nullptr) (link.next->*kLink).from = link.from;
    --count_;
  }

  // `visit` may remove the watch that it is given.
  template <typename Visit>
  void for_each(Visit&& visit) {
    for (Watch* next : buckets()) {
      while (next != nullptr) visit(*std::exchange(next, (next->*kLink).next));
    }
  }

  // It must be empty.
  void release() {
    if (many_ != nullptr) sys(SYS_munmap, many_, buckets().size_bytes());
    *this = {};
  }

 private:
  static constexpr int kFewBits = 3;

  std::span<Watch*> buckets() {
    return {many_ != nullptr ? many_ : few_, size_t{1} << (kFewBits + more_bits_)};
  }

  Watch*& bucket_of(uint64_t key) {
    constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
    return buckets()[key * kGoldenRatio >> (64 - kFewBits - more_bits_)];
  }

  void link(Watch& watch) {
    Watch** from = &bucket_of(watch.*kKey);
    while (!watch.is_guests && *from != nullptr && (*from)->is_guests) from = &((*from)->*kLink).next;
    watch.*kLink = {*from, from};
    if (*from != nullptr) ((*from)->*kLink).from = &(watch.*kLink).next;
    *from = &watch;
  }

  // To a page at first. With no memory, the chains just get longer.
  void grow() {
    const int more_bits = many_ == nullptr ? 6 : more_bits_ + 2;
    auto* larger = static_cast<Watch**>(map_private(sizeof few_ << more_bits));
    if (larger == nullptr) return;
    WatchIndex old = *this;
    many_ = larger;
    more_bits_ = more_bits;
    old.for_each([this](Watch& watch) { link(watch); });
    old.release();
  }

  Watch** many_ = nullptr;
  int more_bits_ = 0;
  uint32_t count_ = 0;
  Watch* few_[1 << kFewBits] = {};
};

}  // namespace nearwire::guest
