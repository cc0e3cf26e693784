#include "agent/fleet/message.hpp"

#include <sodium.h>

#include <bit>
#include <cstring>

#include "base/error.hpp"

namespace nearwire::fleet {
namespace {

static_assert(std::endian::native == std::endian::little);

uint8_t version_of(Kind kind) {
  return kind <= Kind::kAlarm ? 1 : kVersion;
}

const unsigned char* raw(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

struct Writer {
  template <typename... Values>
  void operator()(const Values&... values) {
    (bytes.append(reinterpret_cast<const char*>(&values), sizeof values), ...);
  }
  void age(Time span) { (*this)(span); }
  void moment(Time time) { (*this)(now - time); }

  Time now;
  std::string bytes{};
};

struct Reader {
  template <typename... Values>
  void operator()(Values&... values) {
    (take(&values, sizeof values), ...);
  }
  void age(Time& span) {
    (*this)(span);
    valid = valid && span >= -kGreatestAge && span <= kGreatestAge;
  }
  void moment(Time& time) {
    Time span{};
    age(span);
    if (valid) time = now - span;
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

// Each of these lists a layout once, for a Writer and a Reader alike.
void endpoint_fields(auto& stream, auto& endpoint) {
  stream(endpoint.address.bytes, endpoint.port);
}

void record_fields(auto& stream, auto& record) {
  stream(record.key.tenant, record.key.address.bytes, record.version, record.incarnation, record.fate);
  stream.moment(record.since);
  endpoint_fields(stream, record.host.endpoint);
  stream(record.host.boot, record.anchor.pid, record.anchor.started);
}

void testimony_fields(auto& stream, auto& testimony) {
  endpoint_fields(stream, testimony.host);
  stream.age(testimony.heard_ago);
  stream.age(testimony.silent_for);
}

void header_fields(auto& stream, auto& message) {
  stream(message.kind);
  endpoint_fields(stream, message.from);
  endpoint_fields(stream, message.to);
  stream(message.session, message.counter, message.challenge, message.response, message.your_session,
         message.received, message.verdicts, message.digest, message.after, message.through);
}

std::vector<Record> read_records(Reader& reader) {
  std::vector<Record> records;
  while (reader.valid && !reader.bytes.empty()) {
    Record record;
    record_fields(reader, record);
    reader.valid = reader.valid && record.fate <= Fate::kDead;
    if (reader.valid) records.push_back(record);
  }
  return records;
}

}  // namespace

Secret::Secret(std::string_view material) {
  if (sodium_init() < 0) base::fail("cannot start libsodium");
  crypto_generichash(key_.data(), key_.size(), raw(material), material.size(), nullptr, 0);
}

Secret::Tag Secret::tag(std::string_view bytes) const {
  Tag tag{};
  crypto_generichash(reinterpret_cast<unsigned char*>(tag.data()), tag.size(), raw(bytes), bytes.size(),
                     key_.data(), key_.size());
  return tag;
}

std::string Secret::seal(std::string bytes) const {
  const Tag made = tag(bytes);
  bytes.append(made.data(), made.size());
  return bytes;
}

std::optional<std::string_view> Secret::open(std::string_view sealed) const {
  if (sealed.size() < sizeof(Tag)) return std::nullopt;
  const std::string_view bytes = sealed.substr(0, sealed.size() - sizeof(Tag));
  if (sodium_memcmp(tag(bytes).data(), sealed.data() + bytes.size(), sizeof(Tag)) != 0) return std::nullopt;
  return bytes;
}

uint64_t hash_of(std::string_view bytes) {
  constexpr std::array<unsigned char, crypto_shorthash_KEYBYTES> kNoKey{};
  uint64_t hash = 0;
  crypto_shorthash(reinterpret_cast<unsigned char*>(&hash), raw(bytes), bytes.size(), kNoKey.data());
  return hash;
}

std::string encode(const Message& message, Time now) {
  Writer writer{now};
  writer(version_of(message.kind));
  header_fields(writer, message);
  for (const Endpoint& host : message.hosts) endpoint_fields(writer, host);
  for (const Testimony& testimony : message.testimonies) testimony_fields(writer, testimony);
  return writer.bytes += encode_records(message.records, now);
}

std::optional<Message> decode(std::string_view bytes, Time now) {
  Reader reader{now, bytes};
  uint8_t version = 0;
  Message message;
  reader(version);
  header_fields(reader, message);
  if (message.kind > Kind::kMissing || version != version_of(message.kind)) return std::nullopt;
  if (message.kind == Kind::kUpdate || message.kind == Kind::kMissing) message.records = read_records(reader);
  while (reader.valid && !reader.bytes.empty()) {
    if (message.kind == Kind::kTestimony) {
      testimony_fields(reader, message.testimonies.emplace_back());
    } else {
      endpoint_fields(reader, message.hosts.emplace_back());
    }
  }
  if (!reader.valid || (message.kind == Kind::kInquiry && message.hosts.size() > kHostsPerInquiry))
    return std::nullopt;
  return message;
}

std::string encode_records(const std::vector<Record>& records, Time now) {
  Writer writer{now};
  for (const Record& record : records) record_fields(writer, record);
  return writer.bytes;
}

std::vector<Record> decode_records(std::string_view bytes, Time now) {
  Reader reader{now, bytes};
  return read_records(reader);
}

}  // namespace nearwire::fleet
