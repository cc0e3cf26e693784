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

EarlierChanges::EarlierChanges() : may_be_anywhere_(!map_.can_be_read() && has_any_changed_code()) {}

bool EarlierChanges::add_call_to(Code code, const char* path, uint64_t offset) const {
  const size_t before = reinterpret_cast<uintptr_t>(code.data()) % kPage;
  const Code pages(code.data() - before, page_up(before + code.size()));
  const auto gains_call = [&](Code part) {
    return !holds_against_file(part, OpenFile(path).descriptor(), offset + (part.data() - code.data()),
                               gains_no_call);
  };
  if (!map_.can_be_read()) return may_be_anywhere_ && gains_call(pages);
  bool is_found = false;
  map_.for_each(PageMap::Kind::kChanged, pages, [&](Code part) { is_found = is_found || gains_call(part); });
  return is_found;
}

}  // namespace nearwire::front
