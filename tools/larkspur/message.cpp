#include "larkspur/message.hpp"

#include <numbers>

namespace nearwire::larkspur {
namespace {

constexpr uint16_t kVersion = 1;

constexpr double kMinSize = 64;

// Each of these gives the size that a share `rank` of the messages do not exceed.
double small_size(double rank) {
  return kMinSize * std::pow(4, rank);
}

double typical_size(double rank) {
  constexpr double kMedian = 800;
  constexpr double kMean = 5'000;
  double low = -6;  // bounds on the standard normal value of that rank
  double high = 6;
  while (high - low > 1e-4) {
    const double middle = (low + high) / 2;
    (std::erfc(-middle / std::numbers::sqrt2) / 2 < rank ? low : high) = middle;
  }
  return kMedian * std::exp(low * std::sqrt(2 * std::log(kMean / kMedian)));
}

// Log-uniform up to the median; above it, the power law that leaves `tail_share` past the tail's size. The
// sizes are the median and the 99th percentiles in Google's study of its own RPCs (SOSP 2023).
double heavy_size(double rank, Kind kind, double tail_share) {
  constexpr double kMedian = 1'500;
  const double tail = kind == Kind::kRequest ? 200'000 : 560'000;
  if (rank < 0.5) return kMinSize * std::pow(kMedian / kMinSize, 2 * rank);
  return kMedian * std::pow(0.5 / (1 - rank), std::log(tail / kMedian) / std::log(0.5 / tail_share));
}

uint64_t body_position(const Transfer& message, size_t done) {
  return (message.header.check >> 32) + done;
}

}  // namespace

Codec::Codec(const Shape& shape)
    : seed_(shape.seed),
      pattern_(shape.seed),
      request_sizes_(sizes(shape, Kind::kRequest)),
      reply_sizes_(sizes(shape, Kind::kReply)) {}

Codec::Quantiles Codec::sizes(const Shape& shape, Kind kind) {
  Quantiles table{};
  for (size_t i = 0; i < table.size(); ++i) {
    const double rank = (static_cast<double>(i) + 0.5) / static_cast<double>(table.size());
    const double size = shape.mix == Mix::kSmall     ? small_size(rank)
                        : shape.mix == Mix::kTypical ? typical_size(rank)
                                                     : heavy_size(rank, kind, shape.tail_share);
    table[i] = static_cast<uint32_t>(std::clamp<double>(size, kMinSize, kMaxMessage));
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
