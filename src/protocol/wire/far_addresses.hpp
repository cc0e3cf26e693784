// Most connections in a fleet lead to other hosts, and offering each of them would only cost time. So when an
// offer names an address that no VM on this host has, the agent says so (Far), and the guest holds back its
// other offers to that address. When a VM arrives, the agent marks its addresses in the mailbox, and the
// guest makes them.
//
// Addresses travel as hashes. Like every view, these are hints: a mistake costs an offer, or some time on
// TCP.
#pragma once

#include <cstdint>

namespace nearwire::wire {

// Of an Endpoint's 16 bytes. It is FNV-1a, made odd so that even numbers are free to mean something else.
inline uint32_t hash_of_address(const uint8_t* address) {
  uint32_t hash = 2166136261;
  for (int index = 0; index < 16; ++index) hash = (hash ^ address[index]) * 16777619;
  return hash | 1;
}

inline constexpr uint32_t kAddressBuckets = 1024;

inline uint32_t bucket_of(uint32_t hash) {
  return (hash >> 1) % kAddressBuckets;
}

}  // namespace nearwire::wire
