// A copy of the fleet's files in a memfd that the supervisor gives to every worker. A full or stalled disk
// leaves the files themselves stale, and a worker that believed them would report crashes late.
//
// Each file has two places, far apart in the sparse memfd. A new content goes to the place that is not in
// use, and then one word in a table at the start names it. So a worker can be killed at any moment.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace nearwire::fleet {

class MemoryCopy {
 public:
  // `memfd` must outlive it. With -1, nothing is kept.
  explicit MemoryCopy(int memfd) : memfd_(memfd) {}

  // Files have small numbers. One that could not be written reads as nothing.
  void write(size_t file, std::string_view content) const;
  [[nodiscard]] std::optional<std::string> read(size_t file) const;

 private:
  // A file's word in the table.
  struct Entry {
    uint32_t size = 0;  // 0 if there is no content
    uint32_t place = 0;
  };

  [[nodiscard]] Entry entry_of(size_t file) const;

  int memfd_;
};

}  // namespace nearwire::fleet
