// Reads text without libc.
#pragma once

#include <algorithm>
#include <string_view>

#include "front/common/elf_file.hpp"
#include "front/common/system.hpp"

namespace nearwire::front {

// Removes the list's first item, and returns it.
inline std::string_view take_until(std::string_view& list, std::string_view separators) {
  const std::string_view item(list.data(), std::min(list.find_first_of(separators), list.size()));
  list.remove_prefix(std::min(item.size() + 1, list.size()));
  return item;
}

// The value of an environment's variable, or null. `name` ends in an equals sign.
inline const char* value_in(char* const* environment, std::string_view name) {
  for (; environment != nullptr && *environment != nullptr; ++environment) {
    if (std::string_view(*environment).starts_with(name)) return *environment + name.size();
  }
  return nullptr;
}

// The lines of a file. One that is too long for the buffer is cut short.
class Lines {
 public:
  explicit Lines(const char* path) : file_(path) {}

  // Moves to the next line. False at the end.
  bool next() {
    size_t size = 0;
    for (;;) {
      if (at_ == filled_) {
        filled_ = sys(SYS_read, file_.descriptor(), block_, sizeof block_);
        at_ = 0;
      }
      if (filled_ <= 0) return false;
      const char letter = block_[at_++];
      if (letter == '\n') break;
      if (size < sizeof line_ - 1) line_[size++] = letter;
    }
    line_[size] = 0;
    text_ = {line_, size};
    return true;
  }

  // Without its newline. A zero follows it.
  [[nodiscard]] std::string_view text() const { return text_; }
  [[nodiscard]] bool failed() const { return filled_ < 0; }

 private:
  OpenFile file_;
  long at_ = 0;      // in the block
  long filled_ = 0;  // the last read's result
  std::string_view text_;
  char block_[2048];
  char line_[512];
};

}  // namespace nearwire::front
