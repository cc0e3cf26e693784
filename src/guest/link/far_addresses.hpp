// The addresses that the agent has said are on other hosts (protocol/wire/far_addresses.hpp). All of this
// needs process_lock.
#pragma once

#include "protocol/wire/far_addresses.hpp"

namespace nearwire::guest {

void note_far(uint32_t hash);
// An answer is believed for a minute or so. The next offer then asks again.
bool is_far(uint32_t hash);
// A connection to the address has been given a slot, so if it was taken for far, that was wrong.
void note_near(uint32_t hash);
// When the session ends, and its offers with it.
void forget_far_addresses();

// Takes the mailbox's marks, for the notice kArrivals.
class Arrivals {
 public:
  Arrivals();

  [[nodiscard]] bool any() const { return any_; }
  // Whether offers to the address may have been held back, and should now be made.
  [[nodiscard]] bool has(uint32_t hash) const {
    return (buckets_[wire::bucket_of(hash) / 64] >> wire::bucket_of(hash) % 64 & 1) != 0;
  }

 private:
  uint64_t buckets_[wire::kAddressBuckets / 64];
  bool any_ = false;
};

}  // namespace nearwire::guest
