#include "front/common/script.hpp"

#include <algorithm>
#include <string_view>

#include "front/common/elf_file.hpp"
#include "front/common/system.hpp"

namespace nearwire::front {

Script::Script(const char* path) {
  const auto is_blank = [](char letter) { return letter == ' ' || letter == '\t'; };
  sys(SYS_read, OpenFile(path).descriptor(), line_, sizeof(line_));
  char* end = std::ranges::find_if(line_, [](char letter) { return letter == '\n' || letter == 0; });
  if (!std::string_view(line_, end).starts_with("#!") || end == std::end(line_) || *end != '\n') return;
  while (is_blank(end[-1])) --end;
  *end = 0;
  char* name = std::find_if_not(line_ + 2, end, is_blank);
  char* gap = std::find_if(name, end, is_blank);
  if (name != end) interpreter_ = name;
  if (gap != end) argument_ = std::find_if_not(gap, end, is_blank);
  *gap = 0;
}

}  // namespace nearwire::front
