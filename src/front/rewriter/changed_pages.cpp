#include "front/rewriter/changed_pages.hpp"

#include "front/common/text.hpp"
#include "front/rewriter/maps_line.hpp"
#include "guest/sys/fault_signals.hpp"

namespace nearwire::front {
namespace {

// This list is open to a process that has changed its user, but the kernel walks all memory to make it.
bool has_any_changed_code() {
  bool is_code = false;
  for (Lines lines("/proc/self/smaps"); lines.next();) {
    std::string_view rest = lines.text();
    const std::string_view name = take_until(rest, " ");
    if (!name.ends_with(':')) is_code = (MapsLine(lines.text()).protection & PROT_EXEC) != 0;
    if (is_code && (name == "Anonymous:" || name == "Swap:") && !rest.ends_with(" 0 kB")) return true;
  }
  return false;
}

}  // namespace

bool is_as_in_file(Code pages, int file, uint64_t offset) {
  constexpr uint8_t kBreakpoint = 0xcc;
  const auto is_same = [](uint8_t stored, uint8_t mapped) {
    return mapped == stored || mapped == kBreakpoint;
  };
  for (size_t at = 0; at < pages.size(); at += kPage / 2) {
    uint8_t stored[kPage / 2] = {};
    uint8_t mapped[kPage / 2];
    if (sys(SYS_pread64, file, stored, sizeof stored, offset + at) < 0 ||
        !guest::copy_from_outside(mapped, &pages[at], sizeof mapped) ||
        !std::ranges::equal(stored, mapped, is_same))
      return false;
  }
  return true;
}

EarlierChanges::EarlierChanges() : may_be_anywhere_(!map_.can_be_read() && has_any_changed_code()) {}

bool EarlierChanges::are_in(Code code, const char* path, uint64_t offset) const {
  const size_t before = reinterpret_cast<uintptr_t>(code.data()) % kPage;
  const Code pages(code.data() - before, page_up(before + code.size()));
  const auto differs = [&](Code part) {
    return !is_as_in_file(part, OpenFile(path).descriptor(), offset + (part.data() - code.data()));
  };
  if (!map_.can_be_read()) return may_be_anywhere_ && differs(pages);
  bool is_found = false;
  map_.for_each(PageMap::Kind::kChanged, pages, [&](Code part) { is_found = is_found || differs(part); });
  return is_found;
}

}  // namespace nearwire::front
