// The datagrams that agents exchange. Each ends in a keyed BLAKE2b hash of the rest. Numbers are
// little-endian.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "agent/fleet/record.hpp"

namespace nearwire::fleet {

// Raise on any change to what is sent. A datagram carries the version in which its kind last changed, and an
// agent ignores those of a later one. So agents of different releases still share the kinds that both know.
inline constexpr uint8_t kVersion = 2;

// So that a datagram fits IPv6's smallest MTU.
inline constexpr size_t kRecordsPerMessage = 12;
inline constexpr size_t kHostsPerMessage = 56;
inline constexpr size_t kHostsPerInquiry = 32;  // as the answer is longer
inline constexpr size_t kLargestDatagram = 1232;

enum class Kind : uint8_t {
  kAnswer,  // to the next three
  kHail,    // says nothing but the header
  kSync,    // asks for a kRoster if the digests differ
  kUpdate,  // `records`: the sender's log between `after` and `through`
  kRoster,  // `hosts` that the sender can reach
  kAlarm,   // `hosts` that have stopped answering the sender
  // Since version 2.
  kInquiry,    // about `hosts`. `after` is the sender's clock
  kTestimony,  // `testimonies` in answer, with the inquiry's `after`
  kMissing,    // `records` of VMs that have left the sender, and whose processes there have ended
};

struct Message {
  Kind kind = Kind::kHail;
  Endpoint from;
  Endpoint to;

  // See link.hpp.
  uint64_t session = 0;
  uint64_t counter = 0;
  uint64_t challenge = 0;
  uint64_t response = 0;

  uint64_t your_session = 0;  // to which the next field refers
  uint64_t received = 0;      // how much of the addressee's log the sender has
  uint32_t verdicts = 0;      // how often the sender has judged the addressee silent
  uint64_t digest = 0;        // of the hosts that the sender can reach

  uint64_t after = 0;
  uint64_t through = 0;
  std::vector<Record> records{};
  std::vector<Endpoint> hosts{};
  std::vector<Testimony> testimonies{};
};

// The fleet's key.
class Secret {
 public:
  static constexpr size_t kLeastBytes = 32;
  using Tag = std::array<char, 16>;

  explicit Secret(std::string_view material);

  // Appends a tag.
  [[nodiscard]] std::string seal(std::string bytes) const;
  // Checks and removes it.
  [[nodiscard]] std::optional<std::string_view> open(std::string_view sealed) const;

 private:
  [[nodiscard]] Tag tag(std::string_view bytes) const;

  std::array<unsigned char, 32> key_{};
};

// The same on every host and in every release.
uint64_t hash_of(std::string_view bytes);

// Times travel as ages: `now` is when the bytes were sent or received.
std::string encode(const Message& message, Time now);
std::optional<Message> decode(std::string_view bytes, Time now);

std::string encode_records(const std::vector<Record>& records, Time now);
// Stops at the first record that is cut short or invalid.
std::vector<Record> decode_records(std::string_view bytes, Time now);

}  // namespace nearwire::fleet
