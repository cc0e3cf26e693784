// Seeded bytes that a sender points at and a receiver compares with, so that checking costs one memcmp.
#pragma once

#include <sys/uio.h>

#include <cstring>
#include <span>
#include <vector>

#include "larkspur/random.hpp"

namespace nearwire::larkspur {

// An endless stream that repeats with a prime period. The period keeps it in cache, as data that a program
// has just produced would be, and no page, chunk or buffer size is a multiple of it.
class Pattern {
 public:
  static constexpr size_t kPeriod = 32'749;
  static constexpr size_t kLongestPiece = size_t{128} << 10;

  explicit Pattern(uint64_t seed) : bytes_(kPeriod + kLongestPiece) {
    Random random(seed);
    for (size_t i = 0; i < bytes_.size(); ++i) {
      bytes_[i] = i < kPeriod ? static_cast<char>(random.next()) : bytes_[i - kPeriod];
    }
  }

  // The start of the `size` bytes at `position`: all of them, up to kLongestPiece.
  iovec piece(uint64_t position, size_t size) const {
    return {const_cast<char*>(&bytes_[position % kPeriod]), std::min(size, kLongestPiece)};
  }

  bool matches(uint64_t position, std::span<const char> bytes) const {
    while (!bytes.empty()) {
      const iovec expected = piece(position, std::min(bytes.size(), kPeriod));
      if (std::memcmp(expected.iov_base, bytes.data(), expected.iov_len) != 0) return false;
      position += expected.iov_len;
      bytes = bytes.subspan(expected.iov_len);
    }
    return true;
  }

 private:
  std::vector<char> bytes_;
};

}  // namespace nearwire::larkspur
