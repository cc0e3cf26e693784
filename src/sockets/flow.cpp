#include "sockets/flow.hpp"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <stdexcept>

namespace nearwire::sockets {
namespace {

constexpr std::array<uint8_t, 12> kMappedPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

Address Address::parse(const std::string& text) {
  in6_addr raw{};
  for (const int family : {AF_INET, AF_INET6}) {
    if (inet_pton(family, text.c_str(), &raw) == 1) return from(family, &raw);
  }
  throw std::invalid_argument("'" + text + "' is not an IPv4 or IPv6 address");
}

Address Address::from(int family, const void* raw) {
  Address address;
  const size_t skipped = family == AF_INET ? kMappedPrefix.size() : 0;
  std::copy_n(kMappedPrefix.begin(), skipped, address.bytes.begin());
  std::memcpy(address.bytes.data() + skipped, raw, address.bytes.size() - skipped);
  return address;
}

bool Address::is_v4() const {
  return std::equal(kMappedPrefix.begin(), kMappedPrefix.end(), bytes.begin());
}

bool Address::is_loopback() const {
  return is_v4() ? raw()[0] == IN_LOOPBACKNET : *this == from(AF_INET6, &in6addr_loopback);
}

std::string Address::text() const {
  std::array<char, INET6_ADDRSTRLEN> buffer{};
  return inet_ntop(family(), raw(), buffer.data(), buffer.size());
}

Endpoint Endpoint::parse(const std::string& text) {
  const size_t colon = text.rfind(':');
  const char* end = text.data() + text.size();
  Endpoint endpoint;
  const auto port = std::from_chars(text.data() + (colon + 1), end, endpoint.port);
  const bool bracketed = text.starts_with('[') && text.rfind("]:") + 1 == colon;
  if (colon == std::string::npos || port.ec != std::errc{} || port.ptr != end ||
      (!bracketed && text.find(':') != colon)) {
    throw std::invalid_argument("'" + text +
                                "' is not an address and port, like 10.0.0.1:80 or [fd00::1]:80");
  }
  endpoint.address = Address::parse(bracketed ? text.substr(1, colon - 2) : text.substr(0, colon));
  return endpoint;
}

Endpoint Endpoint::from(const wire::Endpoint& endpoint) {
  return {Address::from(AF_INET6, endpoint.address), endpoint.port};
}

Endpoint Endpoint::from(const sockaddr_storage& name) {
  if (name.ss_family == AF_INET) {
    const auto& v4 = reinterpret_cast<const sockaddr_in&>(name);
    return {Address::from(AF_INET, &v4.sin_addr), ntohs(v4.sin_port)};
  }
  const auto& v6 = reinterpret_cast<const sockaddr_in6&>(name);
  return {Address::from(AF_INET6, &v6.sin6_addr), ntohs(v6.sin6_port)};
}

sockaddr_storage Endpoint::name(int family) const {
  sockaddr_storage name{};
  name.ss_family = family;
  if (family == AF_INET) {
    auto& v4 = reinterpret_cast<sockaddr_in&>(name);
    v4.sin_port = htons(port);
    std::memcpy(&v4.sin_addr, address.raw(), sizeof v4.sin_addr);
  } else {
    auto& v6 = reinterpret_cast<sockaddr_in6&>(name);
    v6.sin6_port = htons(port);
    std::memcpy(&v6.sin6_addr, address.bytes.data(), sizeof v6.sin6_addr);
  }
  return name;
}

std::string Endpoint::text() const {
  return (address.is_v4() ? address.text() : "[" + address.text() + "]") + ":" + std::to_string(port);
}

}  // namespace nearwire::sockets
