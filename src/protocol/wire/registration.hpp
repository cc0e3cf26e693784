// One registration in an epoll set, as the set's file in /proc/PID/fdinfo lists it.
#pragma once

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

namespace nearwire::wire {

struct Registration {
  int descriptor;
  uint32_t events;
  uint64_t data;
  uint64_t inode;
};

// Empty for any line but one of the form "tfd: %8d events: %8x data: %16llx  pos:%lli ino:%lx sdev:%x".
inline std::optional<Registration> parse_registration(std::string_view line) {
  if (line.empty() || line.front() != 't') return {};
  uint64_t fields[5] = {};
  const char* const end = line.data() + line.size();
  const char* next = line.data();
  for (uint64_t& field : fields) {
    next = std::find_if(std::find(next, end, ':'), end, [](char c) { return c != ':' && c != ' '; });
    next = std::from_chars(next, end, field, &field == fields ? 10 : 16).ptr;
  }
  return Registration{static_cast<int>(fields[0]), static_cast<uint32_t>(fields[1]), fields[2], fields[4]};
}

}  // namespace nearwire::wire
