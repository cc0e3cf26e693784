#include "larkspur/message.hpp"

namespace nearwire::larkspur {
namespace {

constexpr uint16_t kVersion = 1;

// The median and the 99th percentiles in Google's study of its own RPCs (SOSP 2023).
constexpr double kMedianSize = 1'500;
constexpr double kRequestTail = 200'000;
constexpr double kReplyTail = 560'000;
constexpr double kMinSize = 64;

uint64_t body_position(const Transfer& message, size_t done) {
  return (message.header.check >> 32) + done;
}

}  // namespace

Codec::Codec(const Shape& shape)
    : seed_(shape.seed),
      pattern_(shape.seed),
      request_sizes_(sizes(kRequestTail, shape.tail_share)),
      reply_sizes_(sizes(kReplyTail, shape.tail_share)) {}

// Log-uniform up to the median; above it, the power law that leaves `tail_share` past `tail_size`.
Codec::Quantiles Codec::sizes(double tail_size, double tail_share) {
  const double exponent = std::log(tail_size / kMedianSize) / std::log(0.5 / tail_share);
  Quantiles table{};
  for (size_t i = 0; i < table.size(); ++i) {
    const double rank = (static_cast<double>(i) + 0.5) / static_cast<double>(table.size());
    const double size = rank < 0.5 ? kMinSize * std::pow(kMedianSize / kMinSize, 2 * rank)
                                   : kMedianSize * std::pow(0.5 / (1 - rank), exponent);
    table[i] = static_cast<uint32_t>(std::min<double>(size, kMaxMessage));
  }
  return table;
}

Header Codec::header(Kind kind, uint64_t call, uint64_t sequence) const {
  const uint64_t drawn = mix(call ^ seed_, static_cast<uint64_t>(kind));
  const Quantiles& table = kind == Kind::kRequest ? request_sizes_ : reply_sizes_;
  const uint32_t size = kind == Kind::kFailure ? sizeof(Header) : table[drawn % table.size()];
  return {call, size, kVersion, kind, mix(drawn, sequence)};
}

std::span<const iovec> Codec::unsent(const Transfer& message, Pieces& pieces) const {
  size_t count = 0;
  size_t done = message.done;
  if (done < sizeof(Header)) {
    auto* header = reinterpret_cast<char*>(const_cast<Header*>(&message.header));
    pieces[count++] = {header + done, sizeof(Header) - done};
    done = sizeof(Header);
  }
  for (; done < message.header.size; done += pieces[count++].iov_len) {
    pieces[count] = pattern_.piece(body_position(message, done), message.header.size - done);
  }
  return {pieces.data(), count};
}

bool Codec::receive(Transfer& message, uint64_t sequence, std::span<const char> bytes) const {
  Header& got = message.header;
  if (message.done < sizeof(Header)) {
    const size_t taken = std::min(bytes.size(), sizeof(Header) - message.done);
    std::memcpy(reinterpret_cast<char*>(&got) + message.done, bytes.data(), taken);
    message.done += taken;
    bytes = bytes.subspan(taken);
    if (message.done < sizeof(Header)) return true;
    if (got != header(got.kind, got.call, sequence)) return false;
  }
  const size_t before = message.done;
  message.done += bytes.size();
  return message.done <= got.size && pattern_.matches(body_position(message, before), bytes);
}

}  // namespace nearwire::larkspur
