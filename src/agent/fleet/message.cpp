#include "agent/fleet/message.hpp"

#include <sodium.h>

#include <bit>
#include <cstring>
#include <utility>

#include "base/error.hpp"

namespace nearwire::fleet {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kUsualDatagram = 256;
constexpr uint64_t kHasClock = uint64_t{1} << 63;
constexpr int kBitsBelowClock = 20;  // they number the datagrams of one millisecond

const unsigned char* raw(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

constexpr uint64_t kFollows = 2;  // in a session

struct FieldWriter {
  template <typename... Values>
  void operator()(const Values&... values) {
    (bytes.append(reinterpret_cast<const char*>(&values), sizeof values), ...);
  }
  void seven_bytes(uint64_t number) {
    bytes.append(reinterpret_cast<const char*>(&number), sizeof number - 1);
  }
  void session(uint64_t number, bool follows = false) { (*this)(number | (follows ? kFollows : 0)); }
  void age(Time span) { (*this)(span); }
  void moment(Time time) { (*this)(now - time); }
  void recent_moment(Time time) {
    (*this)(static_cast<uint16_t>(std::clamp<int64_t>((now - time).count(), 0, UINT16_MAX)));
  }
  void flags(bool low, bool high) { (*this)(static_cast<uint8_t>((low ? 1 : 0) | (high ? 2 : 0))); }

  Time now;
  std::string bytes{};
};

struct FieldReader {
  template <typename... Values>
  void operator()(Values&... values) {
    (take(&values, sizeof values), ...);
  }
  void seven_bytes(uint64_t& number) { take(&number, sizeof number - 1); }
  bool session(uint64_t& number) {
    (*this)(number);
    return can_be_asked(number) && (std::exchange(number, number & ~kFollows) & kFollows) != 0;
  }
  void session(uint64_t& number, bool& follows) { follows = session(number); }
  void age(Time& span) {
    (*this)(span);
    valid = valid && span >= -kGreatestAge && span <= kGreatestAge;
  }
  void moment(Time& time) {
    Time span{};
    age(span);
    if (valid) time = now - span;
  }
  void recent_moment(Time& time) {
    uint16_t span = 0;
    (*this)(span);
    time = now - Time(span);
  }
  void flags(bool& low, bool& high) {
    uint8_t byte = 0;
    (*this)(byte);
    low = (byte & 1) != 0;
    high = (byte & 2) != 0;
  }
  void take(void* value, size_t size) {
    valid = valid && size <= bytes.size();
    if (!valid) return;
    std::memcpy(value, bytes.data(), size);
    bytes.remove_prefix(size);
  }

  Time now;
  std::string_view bytes;
  bool valid = true;
};

// Each of these lists a layout once, for a FieldWriter and a FieldReader alike.
void endpoint_fields(auto& stream, auto& endpoint) {
  stream(endpoint.address.bytes, endpoint.port);
}

void record_fields(auto& stream, auto& record) {
  stream(record.key.tenant, record.key.address.bytes, record.version, record.incarnation, record.fate);
  stream.moment(record.since);
  endpoint_fields(stream, record.host.endpoint);
  stream(record.host.boot, record.anchor.pid);
  stream.seven_bytes(record.anchor.started);
  stream(record.stage);
}

void report_fields(auto& stream, auto& report) {
  endpoint_fields(stream, report.host);
  stream.age(report.heard_ago);
  stream.age(report.silent_for);
}

void alarm_fields(auto& stream, auto& alarm) {
  stream(alarm.place);
  for (auto* time : {&alarm.since, &alarm.until, &alarm.heard, &alarm.prompt, &alarm.answered})
    stream.recent_moment(*time);
}

void sighting_fields(auto& stream, auto& sighting) {
  stream(sighting.key.tenant, sighting.key.address.bytes, sighting.version);
  stream.age(sighting.heard_ago);
}

void query_fields(auto& stream, auto& query) {
  stream(query.state, query.tenant, query.incarnation, query.peer_incarnation);
  endpoint_fields(stream, query.flow.local);
  endpoint_fields(stream, query.flow.remote);
  stream(query.unacknowledged, query.expected);
  stream.flags(query.is_unconfirmed, query.is_delivering);
  stream(query.cookie);
  stream.age(query.asked);
}

void header_fields(auto& stream, auto& message) {
  stream(message.kind);
  endpoint_fields(stream, message.from);
  endpoint_fields(stream, message.to);
  stream.session(message.session, message.follows);
  stream(message.counter, message.challenge, message.response);
  stream.session(message.your_session);
  stream(message.received, message.verdicts, message.digest, message.after, message.through);
}

std::vector<AddressRecord> read_records(FieldReader& reader) {
  std::vector<AddressRecord> records;
  while (reader.valid && !reader.bytes.empty()) {
    AddressRecord record;
    record_fields(reader, record);
    reader.valid = reader.valid && record.fate <= VmFate::kDead && record.stage <= Stage::kFollowed;
    if (reader.valid) records.push_back(record);
  }
  return records;
}

}  // namespace

Secret::Secret(std::string_view material, std::string_view second) : keys_(second.empty() ? 1 : 2) {
  if (sodium_init() < 0) base::fail("cannot start libsodium");
  for (Key& key : keys_) {
    crypto_generichash(key.data(), key.size(), raw(material), material.size(), nullptr, 0);
    material = second;
  }
}

Secret::Tag Secret::tag(std::string_view bytes, const Key& key) {
  Tag tag{};
  crypto_generichash(reinterpret_cast<unsigned char*>(tag.data()), tag.size(), raw(bytes), bytes.size(),
                     key.data(), key.size());
  return tag;
}

std::string Secret::seal(std::string bytes) const {
  const Tag made = tag(bytes, keys_[0]);
  bytes.append(made.data(), made.size());
  return bytes;
}

std::optional<std::string_view> Secret::open(std::string_view sealed) const {
  if (sealed.size() < sizeof(Tag)) return std::nullopt;
  const std::string_view bytes = sealed.substr(0, sealed.size() - sizeof(Tag));
  for (const Key& key : keys_) {
    if (sodium_memcmp(tag(bytes, key).data(), sealed.data() + bytes.size(), sizeof(Tag)) == 0) return bytes;
  }
  return std::nullopt;
}

uint64_t hash_of(std::string_view bytes) {
  constexpr std::array<unsigned char, crypto_shorthash_KEYBYTES> kNoKey{};
  uint64_t hash = 0;
  crypto_shorthash(reinterpret_cast<unsigned char*>(&hash), raw(bytes), bytes.size(), kNoKey.data());
  return hash;
}

uint64_t next_counter(uint64_t last, Time now) {
  return std::max(last + 1, kHasClock | static_cast<uint64_t>(now.count()) << kBitsBelowClock);
}

std::optional<Time> clock_in(uint64_t counter) {
  if ((counter & kHasClock) == 0) return std::nullopt;
  return Time((counter & ~kHasClock) >> kBitsBelowClock);
}

std::string encode(const Message& message, Time now) {
  FieldWriter writer{now};
  writer.bytes.reserve(kUsualDatagram);
  header_fields(writer, message);
  for (const Endpoint& host : message.hosts) endpoint_fields(writer, host);
  for (const WitnessReport& report : message.reports) report_fields(writer, report);
  for (const HostAlarm& alarm : message.alarms) alarm_fields(writer, alarm);
  for (const VmSighting& sighting : message.sightings) sighting_fields(writer, sighting);
  for (const SocketQuery& query : message.queries) query_fields(writer, query);
  for (const AddressRecord& record : message.records) record_fields(writer, record);
  return std::move(writer.bytes);
}

std::optional<Message> decode(std::string_view bytes, Time now) {
  FieldReader reader{now, bytes};
  Message message;
  header_fields(reader, message);
  const auto more = [&] { return reader.valid && !reader.bytes.empty(); };
  switch (message.kind) {
    using enum DatagramKind;
    case kAnswer:
    case kHail:
    case kSync:
      break;
    case kUpdate:
    case kRecords:
      message.records = read_records(reader);
      break;
    case kRoster:
    case kInquiry:
      while (more()) endpoint_fields(reader, message.hosts.emplace_back());
      if (message.kind == kInquiry && message.hosts.size() > kHostsPerInquiry) return std::nullopt;
      break;
    case kReport:
      while (more()) report_fields(reader, message.reports.emplace_back());
      break;
    case kAlarms:
      while (more()) alarm_fields(reader, message.alarms.emplace_back());
      break;
    case kSightings:
    case kPlacing:
      while (more()) sighting_fields(reader, message.sightings.emplace_back());
      break;
    case kQueries:
      while (more()) {
        query_fields(reader, message.queries.emplace_back());
        reader.valid = reader.valid && message.queries.back().state < SocketQuery::State::kPinged;
      }
      break;
    default:
      return std::nullopt;
  }
  if (!reader.valid || more()) return std::nullopt;
  return message;
}

std::string encode_records(const std::vector<AddressRecord>& records, Time now) {
  FieldWriter writer{now};
  for (const AddressRecord& record : records) record_fields(writer, record);
  return writer.bytes;
}

std::vector<AddressRecord> decode_records(std::string_view bytes, Time now) {
  FieldReader reader{now, bytes};
  return read_records(reader);
}

}  // namespace nearwire::fleet
