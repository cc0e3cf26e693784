// Reads and builds text without libc.
#pragma once

#include <algorithm>
#include <charconv>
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

// Text that is cut short if it does not fit.
template <size_t kSize>
class Text {
 public:
  Text& operator<<(std::string_view text) {
    const size_t count = std::min(text.size(), kSize - 1 - size_);
    std::copy_n(text.data(), count, text_ + size_);
    return end_at(text_ + size_ + count);
  }
  Text& operator<<(long number) { return add_number(number, 10); }
  Text& add_number(long number, int base) {
    return end_at(std::to_chars(text_ + size_, text_ + kSize - 1, number, base).ptr);
  }
  // These replace the text. It is empty if they fail.
  Text& read_link(const char* link) {
    return end_at(text_ + std::max(sys(SYS_readlink, link, text_, kSize - 1), 0L));
  }
  Text& read_file(const char* path) {
    return end_at(text_ + std::max(sys(SYS_read, OpenFile(path).descriptor(), text_, kSize - 1), 0L));
  }

  [[nodiscard]] const char* text() const { return text_; }
  [[nodiscard]] std::string_view view() const { return {text_, size_}; }

 private:
  Text& end_at(char* end) {
    *end = 0;
    size_ = end - text_;
    return *this;
  }

  char text_[kSize] = {};
  size_t size_ = 0;
};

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
  [[nodiscard]] int descriptor() const { return file_.descriptor(); }

 private:
  OpenFile file_;
  long at_ = 0;      // in the block
  long filled_ = 0;  // the last read's result
  std::string_view text_;
  char block_[2048];
  char line_[512];
};

}  // namespace nearwire::front
