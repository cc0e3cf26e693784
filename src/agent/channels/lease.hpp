// A lease is the agent's record of the connection in one slot. The agent keeps it in private memory, since a
// guest that could change it could have its bytes sent to a third party. For its successor it also writes a
// signed copy into the slot's two ends.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "protocol/channel/layout.hpp"

namespace nearwire::agent {

// The cookie of any file that is not a socket, and so of no tenant.
inline constexpr auto kNoCookie = static_cast<uint64_t>(-1);

struct Lease {
  struct End {
    uint64_t cookie = kNoCookie;      // of the socket
    std::array<uint16_t, 2> ports{};  // its own and its peer's, as it sees them
  };

  bool is_live = false;  // at least one end may still use the slot
  std::array<End, 2> ends;
};

class LeaseSigner {
 public:
  // A secret for the constructor, as text. The agent keeps it in its records.
  static std::string make_key();
  explicit LeaseSigner(const std::string& key);

  // Tells one key from another, and gives neither away. Never 0.
  [[nodiscard]] uint32_t id() const { return id_; }

  void write(channel::Channel& memory, uint64_t channel_id, uint32_t slot, const Lease& lease) const;
  void write(channel::Channel& memory, uint64_t channel_id, uint32_t slot, uint32_t side,
             const Lease::End& end) const;
  // An end that does not bear this key's signature has no cookie and no ports. The most that a guest can do
  // is to bring back an earlier connection of the same slot, which was its own.
  [[nodiscard]] Lease read(const channel::Channel& memory, uint64_t channel_id, uint32_t slot) const;
  // The proof for the note of that desk.
  [[nodiscard]] uint64_t sign(uint64_t channel_id, uint32_t side, uint32_t desk,
                              const channel::Occupant& note) const;

 private:
  [[nodiscard]] uint64_t hash_of(const std::array<uint64_t, 6>& facts) const;
  [[nodiscard]] uint64_t sign(uint64_t channel_id, uint32_t slot, uint32_t side, const Lease::End& end) const;

  std::array<unsigned char, 16> key_{};
  uint32_t id_;
};

}  // namespace nearwire::agent
