// Which pages of a file's private mapping have been written to. Only the kernel knows that, since a debugger
// or the program itself may have done it unseen.
#pragma once

#include <algorithm>

#include "front/common/elf_file.hpp"
#include "front/common/sites.hpp"
#include "front/common/system.hpp"

namespace nearwire::front {

// Whether these whole pages hold what the file has at `offset`.
bool is_as_in_file(Code pages, int file, uint64_t offset);

class PageMap {
 public:
  // kUnused is neither in memory nor in swap.
  enum class Kind : uint8_t { kUnused, kUnchanged, kChanged };

  // False if the process has changed its user.
  [[nodiscard]] bool can_be_read() const { return file_.descriptor() >= 0; }

  // Calls `visit` with stretches of `pages`, which together are all of that kind.
  template <typename Visit>
  void for_each(Kind kind, Code pages, Visit visit) const {
    const auto is_wanted = [kind](uint64_t entry) { return kind_of(entry) == kind; };
    uint64_t entries[256] = {};
    const long end = guest::word(pages.data() + pages.size()) / kPage;
    for (long first = guest::word(pages.data()) / kPage; first < end; first += std::ssize(entries)) {
      const long count = std::min(std::ssize(entries), end - first);
      const long size = count * guest::word(sizeof *entries);
      if (sys(SYS_pread64, file_.descriptor(), entries, size, first * sizeof *entries) != size) return;
      for (uint64_t* run = entries;
           (run = std::find_if(run, entries + count, is_wanted)) != entries + count;) {
        uint64_t* after = std::find_if_not(run, entries + count, is_wanted);
        visit(Code(guest::pointer<const uint8_t>(guest::word((first + (run - entries)) * kPage)),
                   (after - run) * kPage));
        run = after;
      }
    }
  }

 private:
  static Kind kind_of(uint64_t entry) {
    constexpr uint64_t kPresent = uint64_t{1} << 63;
    constexpr uint64_t kSwapped = uint64_t{1} << 62;
    constexpr uint64_t kFromFile = uint64_t{1} << 61;
    if ((entry & kFromFile) != 0) return (entry & kPresent) != 0 ? Kind::kUnchanged : Kind::kUnused;
    return (entry & (kPresent | kSwapped)) != 0 ? Kind::kChanged : Kind::kUnused;
  }

  OpenFile file_{"/proc/self/pagemap"};
};

// What has been written into the code that was loaded before any call was seen. The search for calls reads
// only the files.
class EarlierChanges {
 public:
  EarlierChanges();

  // For code that is mapped from `offset` in the file at `path`. A breakpoint or a hook's jump adds none.
  [[nodiscard]] bool add_call_to(Code code, const char* path, uint64_t offset) const;

 private:
  PageMap map_;
  // Without the map: the executable mappings that have such pages. The last grows to hold any further ones.
  Code mappings_[32];
  size_t count_ = 0;
};

}  // namespace nearwire::front
