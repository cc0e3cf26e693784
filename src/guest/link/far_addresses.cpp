#include "guest/link/far_addresses.hpp"

#include "guest/link/notices.hpp"

namespace nearwire::guest {
namespace {

using wire::bucket_of;

constexpr int64_t kBelief = 60 * kSecond;

constexpr uint32_t kNone = 0;
constexpr uint32_t kExpired = 2;  // offers may still be held back for an address of this bucket

uint32_t far[wire::kAddressBuckets];  // the newest hash of each bucket, or one of those two
int64_t expiry;                       // of all of them, or 0 if there has been none

}  // namespace

void note_far(uint32_t hash) {
  if (expiry == 0) expiry = rough_now() + kBelief;
  far[bucket_of(hash)] = hash;
}

bool is_far(uint32_t hash) {
  if (far[bucket_of(hash)] != hash) return false;
  if (rough_now() < expiry) return true;
  expiry = rough_now() + kBelief;
  for (uint32_t& each : far) each = each == kNone ? kNone : kExpired;
  return false;
}

void note_near(uint32_t hash) {
  if (far[bucket_of(hash)] != hash) return;
  mailbox->mark_arrival(hash);
}

void forget_far_addresses() {
  if (expiry == 0) return;
  expiry = 0;
  __builtin_memset(far, 0, sizeof far);
}

Arrivals::Arrivals() {
  for (uint32_t word = 0; word < wire::kAddressBuckets / 64; ++word) {
    buckets_[word] = mailbox->arrivals[word].load() == 0 ? 0 : mailbox->arrivals[word].exchange(0);
    for (uint64_t bits = buckets_[word]; bits != 0; bits &= bits - 1)
      any_ |= std::exchange(far[word * 64 + __builtin_ctzll(bits)], kNone) != kNone;
  }
}

}  // namespace nearwire::guest
