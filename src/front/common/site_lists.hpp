// Keeps the result of the search for system calls from one run of a program to the next. The search reads all
// of a file's code, which takes far longer than the rest of a start.
//
// A list is found by its file's build id, and used only if the code's bytes at its sites are those that it
// was made from. It is trusted only if root or the user wrote it, and its folder too. Root's lists serve
// every user. Any list may be deleted at any time.
#pragma once

#include <span>

#include "front/common/elf_file.hpp"
#include "front/common/sites.hpp"

namespace nearwire::front {

// Tells one mapping of one build of a file from all others. 0 stands for a file with no build id.
using CodeIdentity = uint64_t;

// `notes` is the contents of one of the file's PT_NOTE segments.
CodeIdentity identity_of(std::span<const uint8_t> notes, FileRange mapped);
CodeIdentity identity_of(const ElfFile& file, FileRange mapped);

// What the search learns of a file besides its sites, a bit each.
enum Trait : uint32_t {
  kIsGo = 1,
  kSetsFsBase = 2,
  kSetsGsBase = 4,
  kIsGenerator = 8,    // see rewriter/generators.hpp
  kWrapsMapping = 16,  // it defines mmap, so it may stand between a generator and the kernel
  kHasCallAmongConstants = 32,
  kHasHiddenGenerator = 64,  // see rewriter/generators.hpp
  kBorrowsCodeMemory = 128,  // likewise
};

// All that the search learns of a mapping besides its sites.
struct Findings {
  uint32_t traits = 0;
  Stretch suspects[2];  // as offsets in the mapping, before its code and after it. See Suspects
};

class SiteList {
 public:
  // False if there are too many sites to save.
  bool fill(CodeIdentity identity, const uint8_t* mapping, Code code, std::span<const Site> sites,
            const Findings& findings);
  // False if no trusted list has been saved.
  bool load(CodeIdentity identity);
  void save() const;

  // Whether it describes what is mapped here.
  [[nodiscard]] bool fits(Code mapping) const;

  [[nodiscard]] Code code_in(Code mapping) const {
    return mapping.subspan(header_.code_offset, header_.code_size);
  }
  [[nodiscard]] std::span<const Site> sites() const { return {sites_, header_.count}; }
  [[nodiscard]] const Findings& findings() const { return header_.findings; }

 private:
  static constexpr size_t kMostSites = 768;

  struct Header {
    CodeIdentity identity;
    uint64_t digest;       // of the rest of the list, and of the code around each site
    uint32_t code_offset;  // in the mapping
    uint32_t code_size;
    uint32_t count;
    Findings findings;
  };

  [[nodiscard]] uint64_t digest_with(Code code) const;
  [[nodiscard]] long size() const { return static_cast<long>(sizeof header_ + sites().size_bytes()); }
  bool load_from(const char* folder, long user, CodeIdentity identity);

  // A list's file holds these, as far as they are in use.
  Header header_ = {};
  Site sites_[kMostSites];
};

}  // namespace nearwire::front
