#include "front/rewriter/changed_pages.hpp"

#include "front/common/maps_line.hpp"
#include "front/common/text.hpp"
#include "guest/sys/fault_signals.hpp"

namespace nearwire::front {
namespace {

// Whether `test(stored, mapped)` holds for each part of the pages.
template <typename Test>
bool holds_against_file(Code pages, int file, uint64_t offset, Test test) {
  for (size_t at = 0; at < pages.size(); at += kPage / 2) {
    uint8_t stored[kPage / 2] = {};
    uint8_t mapped[kPage / 2];
    if (sys(SYS_pread64, file, stored, sizeof stored, offset + at) < 0 ||
        !guest::copy_from_outside(mapped, &pages[at], sizeof mapped) || !test(Code(stored), Code(mapped)))
      return false;
  }
  return true;
}

// The bytes beyond either end may be any.
bool gains_no_call(Code stored, Code mapped) {
  constexpr uint8_t kCalls[][2] = {{0x0f, 0x05}, {0xcd, 0x80}};
  for (size_t at = 0; at < mapped.size(); ++at) {
    if (mapped[at] == stored[at]) continue;
    for (const auto& [first, second] : kCalls) {
      if ((mapped[at] == first && (at + 1 == mapped.size() || mapped[at + 1] == second)) ||
          (mapped[at] == second && (at == 0 || mapped[at - 1] == first)))
        return false;
    }
  }
  return true;
}

}  // namespace

bool is_as_in_file(Code pages, int file, uint64_t offset) {
  return holds_against_file(pages, file, offset,
                            [](Code stored, Code mapped) { return std::ranges::equal(stored, mapped); });
}

// smaps is open to a process that has changed its user, but the kernel walks all memory to make it.
EarlierChanges::EarlierChanges() {
  if (map_.can_be_read()) return;
  Code code;
  for (Lines lines("/proc/self/smaps"); lines.next();) {
    std::string_view rest = lines.text();
    const std::string_view name = take_until(rest, " ");
    if (!name.ends_with(':')) {
      const MapsLine line(lines.text());
      code = (line.protection & PROT_EXEC) != 0 ? line.pages() : Code();
    }
    if (code.empty() || (name != "Anonymous:" && name != "Swap:") || rest.ends_with(" 0 kB")) continue;
    if (count_ < std::size(mappings_)) mappings_[count_++] = code;
    Code& last = mappings_[count_ - 1];
    last = Code(last.data(), code.data() + code.size());
    code = {};
  }
}

bool EarlierChanges::add_call_to(Code code, const char* path, uint64_t offset) const {
  const size_t before = reinterpret_cast<uintptr_t>(code.data()) % kPage;
  const Code pages(code.data() - before, page_up(before + code.size()));
  bool is_found = false;
  const auto compare = [&](Code part) {
    is_found = is_found || !holds_against_file(part, OpenFile(path).descriptor(),
                                               offset + (part.data() - code.data()), gains_no_call);
  };
  if (map_.can_be_read()) map_.for_each(PageMap::Kind::kChanged, pages, compare);
  for (const Code mapping : std::span(mappings_, count_)) {
    const uint8_t* begin = std::max(mapping.data(), pages.data());
    const uint8_t* end = std::min(mapping.data() + mapping.size(), pages.data() + pages.size());
    if (begin < end) compare({begin, end});
  }
  return is_found;
}

}  // namespace nearwire::front
