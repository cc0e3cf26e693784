// The datagrams that agents exchange. Each ends in a keyed BLAKE2b hash of the rest. Numbers are
// little-endian.
//
// A kind's number and layout never change, and a number that has fallen out of use (0x0501, 0x0802, 0x0903)
// is not given again. An agent ignores a kind that it does not know. So a fleet can be upgraded one host at a
// time.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "agent/fleet/record.hpp"

namespace nearwire::fleet {

// So that a datagram fits IPv6's smallest MTU.
inline constexpr size_t kRecordsPerMessage = 12;
inline constexpr size_t kHostsPerMessage = 56;
inline constexpr size_t kHostsPerInquiry = 32;  // as the answer is longer
inline constexpr size_t kAlarmsPerMessage = 60;
inline constexpr size_t kSightingsPerMessage = 27;
inline constexpr size_t kQueriesPerMessage = 12;
inline constexpr size_t kLargestDatagram = 1232;

enum class DatagramKind : uint16_t {
  kAnswer = 0x0001,  // to the next three. `through` is 1, without which 0.5.0 counts no pause as told
  kHail = 0x0101,    // says nothing but the header
  kSync = 0x0201,    // asks for a kRoster if the digests differ, or for the share of one that `after` picks
  kUpdate = 0x0301,  // `records`: from the sender's outbox, between `after` and `through`
  kRoster =
      0x0401,  // `hosts` that the sender can reach, in order, with `after` more before and `through` behind
  kInquiry = 0x0602,  // about `hosts`. `after` is the sender's clock, and `through` a Concern
  kReport = 0x0702,   // `reports` in answer, with the inquiry's `after`
  kSightings =
      0x0a03,         // `sightings` of VMs on the hosts of an inquiry, with its `after`, or with 0 if unasked
  kQueries = 0x0b04,  // `queries` about single connections, or the replies
  kPlacing =
      0x0c04,  // `sightings` of VMs whose records the sender may have missed, with the versions that it has
  kRecords = 0x0d04,  // `records` that the addressee may lack. They cover nothing of the sender's outbox
  kAlarms = 0x0e05,   // `alarms`. It is answered like an inquiry, but only by a host that knows better
};

enum class Concern : uint64_t {
  kRoutine,
  kAlarm,
  kTrial,  // the inquirer has connections at stake
};

struct Message {
  DatagramKind kind = DatagramKind::kHail;
  Endpoint from{};
  Endpoint to{};

  // See peer_link.hpp.
  uint64_t session = 0;
  uint64_t counter = 0;
  uint64_t challenge = 0;
  uint64_t response = 0;
  bool follows = false;  // its sender asks for the addresses that it wants. Any other agent takes all

  uint64_t your_session = 0;  // to which the next field refers
  uint64_t received = 0;      // how much of the addressee's outbox the sender has
  uint32_t verdicts = 0;      // how often the sender has judged the addressee silent
  uint64_t digest = 0;        // of the hosts that the sender can reach

  uint64_t after = 0;
  uint64_t through = 0;
  std::vector<AddressRecord> records{};
  std::vector<Endpoint> hosts{};
  std::vector<WitnessReport> reports{};
  std::vector<HostAlarm> alarms{};
  std::vector<VmSighting> sightings{};
  std::vector<SocketQuery> queries{};
};

// A session is a multiple of four, and travels with `follows` in its second bit. Those of releases up to
// 0.5.0 are odd. Such an agent is no home, and can be asked for no address.
constexpr bool can_be_asked(uint64_t session) {
  return session % 2 == 0;
}

// The counter for a datagram that is sent `now`, after one with `last`. Counters need only rise, and one with
// its top bit set also gives the sender's clock.
uint64_t next_counter(uint64_t last, Time now);
std::optional<Time> clock_in(uint64_t counter);

// The fleet's key.
class Secret {
 public:
  static constexpr size_t kLeastBytes = 32;
  using Tag = std::array<char, 16>;

  // What is sealed with `second` is accepted too, so that hosts can change keys one at a time.
  explicit Secret(std::string_view material, std::string_view second = {});

  // Appends a tag.
  [[nodiscard]] std::string seal(std::string bytes) const;
  // Checks and removes it.
  [[nodiscard]] std::optional<std::string_view> open(std::string_view sealed) const;

 private:
  using Key = std::array<unsigned char, 32>;

  static Tag tag(std::string_view bytes, const Key& key);

  std::vector<Key> keys_;
};

// The same on every host and in every release.
uint64_t hash_of(std::string_view bytes);

// Times travel as ages: `now` is when the bytes were sent.
std::string encode(const Message& message, Time now);
std::optional<Message> decode(std::string_view bytes, Time now);

std::string encode_records(const std::vector<AddressRecord>& records, Time now);
// Stops at the first record that is cut short or invalid.
std::vector<AddressRecord> decode_records(std::string_view bytes, Time now);

}  // namespace nearwire::fleet
