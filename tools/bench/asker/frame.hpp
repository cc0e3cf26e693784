#pragma once

#include <netinet/in.h>

#include <string>
#include <string_view>

namespace nearwire::bench {

// A message after its length in 32 bits, as in Thrift's framed transport.
inline std::string framed(std::string_view message) {
  const uint32_t size = htonl(static_cast<uint32_t>(message.size()));
  return std::string(reinterpret_cast<const char*>(&size), sizeof size).append(message);
}

}  // namespace nearwire::bench
