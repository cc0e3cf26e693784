#pragma once

#include <arpa/inet.h>

#include <cstddef>
#include <cstdint>
#include <span>

namespace nearwire::sockets {

// RFC 1071, of `bytes` and of further words that add up to `sum`. In network order.
inline uint16_t internet_checksum(std::span<const std::byte> bytes, uint32_t sum = 0) {
  for (size_t index = 0; index < bytes.size(); ++index) {
    sum += std::to_integer<uint32_t>(bytes[index]) << (index % 2 == 0 ? 8 : 0);
  }
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return htons(~sum);
}

}  // namespace nearwire::sockets
