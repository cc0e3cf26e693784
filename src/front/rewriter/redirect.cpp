#include "front/rewriter/redirect.hpp"

#include <sys/stat.h>

#include <algorithm>

#include "front/common/instruction.hpp"
#include "front/common/sites.hpp"
#include "front/common/system.hpp"
#include "front/entry/calls.hpp"
#include "front/entry/children.hpp"
#include "front/rewriter/fences.hpp"
#include "front/rewriter/generated_code.hpp"
#include "front/rewriter/generators.hpp"
#include "front/rewriter/stubs.hpp"

namespace nearwire::front {
namespace {

// The entry saves no vector register, and the search for sites uses them.
class KeptVectors {
 public:
  KeptVectors() { asm volatile("fxsave64 %0" : "=m"(state_)); }
  ~KeptVectors() { asm volatile("fxrstor64 %0" : : "m"(state_)); }
  KeptVectors(const KeptVectors&) = delete;
  KeptVectors& operator=(const KeptVectors&) = delete;

 private:
  alignas(16) uint8_t state_[512];
};

// Less code than this is searched faster than its list is saved and found.
constexpr size_t kWorthSaving = 16UL << 10;

// A mapping of a file's own, which no debugger has changed, and which does not stay in memory.
class CleanCopy {
 public:
  explicit CleanCopy(const ElfFile& file) : image_{{}, &file} {
    struct stat status = {};
    if (file.header().e_shnum == 0 || sys(SYS_fstat, file.descriptor(), &status) != 0) return;
    uint64_t size = 0;
    for (const Elf64_Phdr& segment : file.segments()) {
      if (segment.p_type == PT_LOAD) size = std::max(size, segment.p_offset + segment.p_filesz);
    }
    size = std::min<uint64_t>(size, status.st_size);
    const long address = sys(SYS_mmap, 0, size, PROT_READ, MAP_PRIVATE, file.descriptor(), 0);
    if (address >= 0) image_.bytes = {guest::pointer<const uint8_t>(address), size};
  }
  ~CleanCopy() {
    if (!image_.bytes.empty()) sys(SYS_munmap, image_.bytes.data(), image_.bytes.size());
  }
  CleanCopy(const CleanCopy&) = delete;
  CleanCopy& operator=(const CleanCopy&) = delete;

  // It has no bytes if the file cannot be searched.
  [[nodiscard]] const FileImage& image() const { return image_; }

 private:
  FileImage image_;
};

uint32_t traits_of(const Sites& sites) {
  return ((sites.bases_set() & kFsBase) != 0 ? kSetsFsBase : 0U) |
         ((sites.bases_set() & kGsBase) != 0 ? kSetsGsBase : 0U);
}

// Older linkers put constants on both sides of the code. Some libraries have hundreds of megabytes of them,
// and a start with no saved list waits for all of those.
Findings search_constants(const FileImage& file, FileRange mapped) {
  Findings findings;
  for (const Elf64_Phdr& segment : file.segments()) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0 || segment.p_offset > file.bytes.size())
      continue;
    const Code rest = file.bytes.subspan(segment.p_offset);
    const Code all = rest.first(std::min(segment.p_filesz, rest.size()));
    const FileRange code = file.headers->code_in({segment.p_offset, all.size()});
    const size_t before = code.offset - segment.p_offset;
    const Code sides[] = {all.first(before), all.subspan(before + code.size)};
    for (size_t side = 0; side < std::size(sides); ++side) {
      const Suspects suspects = Sites::among(sides[side], all.subspan(before, code.size), file);
      if (suspects.is_any_called) return {kHasCallAmongConstants, {}};
      if (suspects.bytes.empty()) continue;
      const uint64_t begin = suspects.bytes.data() - file.bytes.data();
      const uint64_t end = begin + suspects.bytes.size();
      // No fence can part them from code on the same page.
      if (page_down(begin) < code.offset + code.size && code.offset < page_up(end))
        return {kHasCallAmongConstants, {}};
      if (begin >= mapped.offset && end - mapped.offset <= std::min<uint64_t>(mapped.size, UINT32_MAX))
        findings.suspects[side] = {static_cast<uint32_t>(begin - mapped.offset),
                                   static_cast<uint32_t>(end - mapped.offset)};
    }
  }
  return findings;
}

// Go's profiler takes the first code in /proc/PID/maps for the program, so its stubs go above it.
Coverage redirect_found(const MappedCode& mapped, Code code, std::span<const Site> sites,
                        const Findings& findings) {
  const uint32_t traits = findings.traits;
  if ((traits & kSetsThreadRegister) != 0) return Coverage::kNone;
  note_generator(traits, code);
  const bool is_go = (traits & kIsGo) != 0;
  if (is_go) expect_tiny_stacks();
  bool has_all =
      redirect_sites(code, sites, mapped.protection, is_go) && (traits & kHasCallAmongConstants) == 0;
  for (const auto [begin, end] : findings.suspects) {
    if (begin < end && end <= mapped.range.size)
      has_all = has_all && fence(mapped.bytes().first(end).subspan(begin), mapped.protection);
  }
  return has_all ? Coverage::kAll : Coverage::kPart;
}

bool may_have_list(CodeIdentity identity, const MappedCode& mapped) {
  return identity != 0 && mapped.range.size >= kWorthSaving && (mapped.protection & PROT_READ) != 0;
}

[[gnu::noinline]] void save_list(CodeIdentity identity, const uint8_t* mapping, Code code, const Sites& sites,
                                 const Findings& findings) {
  if (SiteList list; list.fill(identity, mapping, code, sites.all(), findings)) list.save();
}

}  // namespace

void settle_for(Coverage coverage) {
  if (coverage == Coverage::kPart)
    guest::keep_process_on_tcp(has_unsafe_generated_code() ? wire::Reason::kGeneratedCode
                                                           : wire::Reason::kRawSystemCalls);
  if (coverage == Coverage::kNone) stand_aside();
}

[[gnu::noinline]] Coverage coverage_if_unchanged(Code code) {
  const KeptVectors kept;
  const Sites sites(code);
  if ((traits_of(sites) & kSetsThreadRegister) != 0) return Coverage::kNone;
  return sites.complete() && sites.all().empty() ? Coverage::kAll : Coverage::kPart;
}

[[gnu::noinline]] std::optional<Coverage> redirect_by_saved_list(CodeIdentity identity,
                                                                 const MappedCode& mapped) {
  SiteList list;
  if (!may_have_list(identity, mapped) || !list.load(identity) || !list.fits(mapped.bytes())) return {};
  return redirect_found(mapped, list.code_in(mapped.bytes()), list.sites(), list.findings());
}

Coverage redirect_by_search(const ElfFile& file, const MappedCode& mapped) {
  if ((mapped.protection & PROT_READ) == 0) return Coverage::kPart;
  const FileRange range = file.code_in(mapped.range);
  const Code code = mapped.bytes().subspan(range.offset - mapped.range.offset, range.size);
  const CleanCopy copy(file);
  if (copy.image().bytes.size() < range.offset + range.size || copy.image().bytes.empty())
    return coverage_if_unchanged(code);

  const KeptVectors kept;
  const Code clean = copy.image().bytes.subspan(range.offset, range.size);
  const Sites sites(clean, copy.image());
  Findings findings = search_constants(copy.image(), mapped.range);
  findings.traits |= traits_of(sites) | generator_traits_of(copy.image()) | (file.is_go() ? kIsGo : 0U);
  // Code that differs from its file has a breakpoint or another tool's patch in it, and is left alone.
  const auto is_unchanged = [&](const Site& site) {
    return std::ranges::equal(site.bytes_in(code), site.bytes_in(clean));
  };
  if (!sites.complete() || !std::ranges::all_of(sites.all(), is_unchanged))
    return (findings.traits & kSetsThreadRegister) != 0 ? Coverage::kNone : Coverage::kPart;
  if (const CodeIdentity identity = identity_of(file, mapped.range); may_have_list(identity, mapped))
    save_list(identity, mapped.address, code, sites, findings);
  return redirect_found(mapped, code, sites.all(), findings);
}

Coverage redirect(const ElfFile& file, const MappedCode& mapped) {
  const std::optional<Coverage> coverage = redirect_by_saved_list(identity_of(file, mapped.range), mapped);
  return coverage ? *coverage : redirect_by_search(file, mapped);
}

}  // namespace nearwire::front
