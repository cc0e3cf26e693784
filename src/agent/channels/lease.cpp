#include "agent/channels/lease.hpp"

#include <sodium.h>

#include <cstring>

#include "base/error.hpp"

namespace nearwire::agent {

std::string LeaseSigner::make_key() {
  if (sodium_init() < 0) base::fail("cannot start libsodium");
  std::array<unsigned char, crypto_shorthash_KEYBYTES> key{};
  crypto_shorthash_keygen(key.data());
  return fmt::format("{:02x}", fmt::join(key, ""));
}

LeaseSigner::LeaseSigner(const std::string& key) {
  static_assert(sizeof key_ == crypto_shorthash_KEYBYTES);
  sodium_hex2bin(key_.data(), key_.size(), key.data(), key.size(), nullptr, nullptr, nullptr);
  id_ = static_cast<uint32_t>(sign(0, channel::kSlots, 0, Lease::End{})) | 1;
}

uint64_t LeaseSigner::sign(uint64_t channel_id, uint32_t slot, uint32_t side, const Lease::End& end) const {
  return hash_of({channel_id, slot, side, end.cookie, end.ports[0], end.ports[1]});
}

uint64_t LeaseSigner::sign(uint64_t channel_id, uint32_t side, uint32_t desk,
                           const channel::Occupant& note) const {
  return hash_of(
      {channel_id, channel::kSlots + desk, side, note.name, static_cast<uint32_t>(note.pid), note.lane});
}

uint64_t LeaseSigner::hash_of(const std::array<uint64_t, 6>& facts) const {
  std::array<unsigned char, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), reinterpret_cast<const unsigned char*>(facts.data()), sizeof facts,
                   key_.data());
  uint64_t proof = 0;
  std::memcpy(&proof, hash.data(), sizeof proof);
  return proof;
}

void LeaseSigner::write(channel::Channel& memory, uint64_t channel_id, uint32_t slot,
                        const Lease& lease) const {
  for (const uint32_t side : {0U, 1U}) write(memory, channel_id, slot, side, lease.ends[side]);
}

void LeaseSigner::write(channel::Channel& memory, uint64_t channel_id, uint32_t slot, uint32_t side,
                        const Lease::End& end) const {
  channel::End& shared = memory.end(slot, side);
  shared.cookie = end.cookie;
  shared.ports[0] = end.ports[0];
  shared.ports[1] = end.ports[1];
  shared.proof = sign(channel_id, slot, side, end);
}

Lease LeaseSigner::read(const channel::Channel& memory, uint64_t channel_id, uint32_t slot) const {
  Lease lease;
  lease.is_live = true;
  for (const uint32_t side : {0U, 1U}) {
    const volatile channel::End& shared = memory.end(slot, side);  // so that each word is read once
    const Lease::End end{shared.cookie, {shared.ports[0], shared.ports[1]}};
    if (shared.proof == sign(channel_id, slot, side, end)) lease.ends[side] = end;
  }
  return lease;
}

}  // namespace nearwire::agent
