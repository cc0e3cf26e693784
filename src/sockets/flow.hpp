// Addresses in the one form that Nearwire compares: 16 bytes, IPv4 mapped into IPv6.
#pragma once

#include <endian.h>
#include <sys/socket.h>

#include <array>
#include <bit>
#include <compare>
#include <cstdint>
#include <string>

#include "protocol/wire/messages.hpp"

namespace nearwire::sockets {

struct Address {
  std::array<uint8_t, 16> bytes{};

  // Throws std::invalid_argument unless `text` is a numeric IPv4 or IPv6 address.
  static Address parse(const std::string& text);
  // `raw` is an in_addr or an in6_addr, by `family`.
  static Address from(int family, const void* raw);

  [[nodiscard]] bool is_v4() const;
  [[nodiscard]] bool is_loopback() const;
  [[nodiscard]] bool is_link_local() const { return bytes[0] == 0xfe && (bytes[1] & 0xc0) == 0x80; }  // IPv6
  [[nodiscard]] int family() const { return is_v4() ? AF_INET : AF_INET6; }
  // The in_addr or in6_addr, by family().
  [[nodiscard]] const uint8_t* raw() const { return bytes.data() + bytes.size() - raw_size(); }
  [[nodiscard]] size_t raw_size() const { return is_v4() ? 4 : 16; }
  [[nodiscard]] std::string text() const;

  bool operator==(const Address&) const = default;
  // In the order of the bytes, without a call of memcmp.
  std::strong_ordering operator<=>(const Address& other) const {
    using Words = std::array<uint64_t, 2>;
    const auto [high, low] = std::bit_cast<Words>(bytes);
    const auto [others_high, others_low] = std::bit_cast<Words>(other.bytes);
    return high != others_high ? be64toh(high) <=> be64toh(others_high)
                               : be64toh(low) <=> be64toh(others_low);
  }
};

struct Endpoint {
  Address address;
  uint16_t port = 0;  // in host order

  // Throws std::invalid_argument unless `text` is like 10.0.0.1:80 or [fd00::1]:80.
  static Endpoint parse(const std::string& text);
  static Endpoint from(const wire::Endpoint& endpoint);
  static Endpoint from(const sockaddr_storage& name);

  // The name that a socket of `family` would use for this.
  [[nodiscard]] sockaddr_storage name(int family) const;
  [[nodiscard]] std::string text() const;

  auto operator<=>(const Endpoint&) const = default;  // NOLINT(modernize-use-nullptr)
};

// A TCP connection as one of its ends sees it.
struct Flow {
  Endpoint local;
  Endpoint remote;

  [[nodiscard]] Flow reversed() const { return {remote, local}; }

  auto operator<=>(const Flow&) const = default;  // NOLINT(modernize-use-nullptr)
};

}  // namespace nearwire::sockets
