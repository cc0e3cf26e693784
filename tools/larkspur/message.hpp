// Larkspur's wire format. A call's number decides the size and every byte of its request and its reply, so
// the receiver of either can check all of it.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "larkspur/pattern.hpp"
#include "larkspur/plan.hpp"

namespace nearwire::larkspur {

constexpr size_t kMaxMessage = size_t{1} << 20;

enum class Kind : uint16_t { kRequest, kReply, kFailure };  // kFailure: a call further down was lost

struct Header {
  uint64_t call;
  uint32_t size;  // of the whole message
  uint16_t version;
  Kind kind;
  uint64_t check;  // ties the message to the seed and to its place on its connection

  bool operator==(const Header&) const = default;
};

// A message, and how much of it has been sent or received.
struct Transfer {
  Header header{};
  size_t done = 0;

  bool complete() const { return done >= sizeof(Header) && done == header.size; }
};

class Codec {
 public:
  using Pieces = std::array<iovec, 1 + kMaxMessage / Pattern::kLongestPiece>;

  explicit Codec(const Shape& shape);

  // `sequence` counts the earlier calls on the connection.
  Header header(Kind kind, uint64_t call, uint64_t sequence) const;

  std::span<const iovec> unsent(const Transfer& message, Pieces& pieces) const;

  // Adds bytes to a message. False if any is wrong, or lies past its end.
  bool receive(Transfer& message, uint64_t sequence, std::span<const char> bytes) const;

 private:
  using Quantiles = std::array<uint32_t, 4096>;
  static Quantiles sizes(const Shape& shape, Kind kind);

  uint64_t seed_;
  Pattern pattern_;
  Quantiles request_sizes_;
  Quantiles reply_sizes_;
};

}  // namespace nearwire::larkspur
