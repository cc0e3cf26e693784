#pragma once

#include <bit>

#include "guest/sys/lock.hpp"

namespace nearwire::guest {

// Up to kCapacity objects, zero when first used. They lie in segments that double in size, so a few take
// little address space. Their memory is never unmapped and never holds another type, so a thread may look at
// one that has just been freed. An object comes back as it was given back.
template <typename T, uint32_t kCapacity>
class Slab {
 public:
  // Visits every object ever taken, freed ones included.
  struct Iterator {
    T& operator*() const { return *slab->at(index); }
    void operator++() { ++index; }
    bool operator==(const Iterator&) const = default;

    const Slab* slab;
    uint32_t index;
  };

  // Null if there is no room. The object's `slab` says where it is.
  T* take() {
    const Locked locked(lock_);
    if (T* freed = at(first_free_ - 1)) return first_free_ = freed->slab.next_free, freed;
    const uint32_t index = count();
    const uint32_t segment = segment_of(index);
    if (index == kCapacity) return nullptr;
    if (segments_[segment] == nullptr)
      segments_[segment] = static_cast<T*>(map_private(sizeof(T) * (kFirst << segment)));
    if (segments_[segment] == nullptr) return nullptr;
    T& object = segments_[segment][index - first_in(segment)];
    object.slab.index = index;
    count_.store_release(index + 1);
    return &object;
  }

  void give_back(T& object) {
    const Locked locked(lock_);
    object.slab.next_free = std::exchange(first_free_, object.slab.index + 1);
  }

  // How many have ever been in use at once.
  [[nodiscard]] uint32_t count() const { return count_.load(); }
  [[nodiscard]] Iterator begin() const { return {this, 0}; }
  [[nodiscard]] Iterator end() const { return {this, count()}; }
  [[nodiscard]] T* at(uint32_t index) const {
    return index < count() ? &segments_[segment_of(index)][index - first_in(segment_of(index))] : nullptr;
  }

  void forget_holder() { lock_.forget_holder(); }

 private:
  static constexpr uint32_t kFirst = std::bit_floor(4096 / sizeof(T) | 1);

  static constexpr uint32_t segment_of(uint32_t index) { return std::bit_width(index / kFirst + 1) - 1; }
  static constexpr uint32_t first_in(uint32_t segment) { return (kFirst << segment) - kFirst; }

  Lock lock_;
  Atomic<uint32_t> count_;
  uint32_t first_free_ = 0;  // 1 more than its index, or 0
  T* segments_[std::bit_width(kCapacity / kFirst) + 1] = {};
};

// Each object in a Slab has one, named `slab`.
struct SlabPlace {
  uint32_t index;
  uint32_t next_free;
};

}  // namespace nearwire::guest
