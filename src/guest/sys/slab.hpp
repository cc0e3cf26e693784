#pragma once

#include "guest/sys/lock.hpp"

namespace nearwire::guest {

// Up to kCapacity objects, zero when first used. Their memory is never unmapped and never holds another type,
// so a thread may look at one that has just been freed. An object comes back as it was given back.
template <typename T, uint32_t kCapacity>
class Slab {
 public:
  // Null if there is no room.
  T* take() {
    const Locked locked(lock_);
    if (free_count_ > 0) return &storage_->objects[storage_->free[--free_count_]];
    if (storage_ == nullptr) storage_ = static_cast<Storage*>(map_private(sizeof(Storage)));
    if (storage_ == nullptr || used_.load() == kCapacity) return nullptr;
    return &storage_->objects[used_.fetch_add(1)];
  }

  void give_back(T& object) {
    const Locked locked(lock_);
    storage_->free[free_count_] = index_of(object);
    ++free_count_;
  }

  [[nodiscard]] uint32_t index_of(const T& object) const { return &object - storage_->objects; }
  [[nodiscard]] T* at(uint32_t index) const {
    return index < used_.load() ? &storage_->objects[index] : nullptr;
  }

  // Every object ever taken, freed ones included.
  [[nodiscard]] T* begin() const { return at(0); }
  [[nodiscard]] T* end() const { return begin() + used_.load(); }

  void forget_holder() { lock_.forget_holder(); }

 private:
  struct Storage {
    T objects[kCapacity];
    uint32_t free[kCapacity];
  };

  Lock lock_;
  Storage* storage_ = nullptr;
  Atomic<uint32_t> used_;
  uint32_t free_count_ = 0;
};

}  // namespace nearwire::guest
