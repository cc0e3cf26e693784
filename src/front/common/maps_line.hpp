// One line of /proc/self/maps.
#pragma once

#include <sys/mman.h>

#include <charconv>
#include <string_view>

#include "front/common/sites.hpp"
#include "front/common/text.hpp"

namespace nearwire::front {

struct MapsLine {
  uintptr_t begin = 0;
  uintptr_t end = 0;
  uint64_t offset = 0;
  int protection = 0;
  bool is_shared = false;
  bool is_kernels = false;  // the first stack, or code that the kernel provides
  std::string_view path;    // of a privately mapped file, or empty. A zero follows it

  explicit MapsLine(std::string_view line) {
    constexpr int kHexadecimal = 16;
    const auto read_number = [&line](uint64_t& number, std::string_view separators) {
      const std::string_view digits = take_until(line, separators);
      std::from_chars(digits.begin(), digits.end(), number, kHexadecimal);
    };
    read_number(begin, "-");
    read_number(end, " ");
    const std::string_view permissions = take_until(line, " ");
    protection = (permissions[0] == 'r' ? PROT_READ : 0) | (permissions[1] == 'w' ? PROT_WRITE : 0) |
                 (permissions[2] == 'x' ? PROT_EXEC : 0);
    is_shared = permissions[3] == 's';
    read_number(offset, " ");
    line.remove_prefix(std::min(line.find_first_of("/["), line.size()));
    is_kernels = line.starts_with('[') && line != "[heap]" && !line.starts_with("[anon");
    if (!is_shared && line.starts_with('/') && line != "/dev/zero" && !line.starts_with("/anon_hugepage"))
      path = line;
  }

  [[nodiscard]] Code pages() const {
    return {guest::pointer<const uint8_t>(guest::word(begin)), end - begin};
  }
};

}  // namespace nearwire::front
