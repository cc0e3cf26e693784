#include "front/rewriter/redirect.hpp"

#include "front/common/sites.hpp"
#include "front/common/system.hpp"
#include "front/entry/children.hpp"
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

Code code_of(const ElfFile& file, const MappedCode& mapped) {
  const FileRange in_file = file.code_in(mapped.range);
  return mapped.bytes().subspan(in_file.offset - mapped.range.offset, in_file.size);
}

// Go's profiler takes the first code in /proc/PID/maps for the program, so its stubs go above it.
bool redirect_found(Code code, std::span<const Site> sites, int protection, bool is_go) {
  return sites.empty() || ((!is_go || use_spare_stacks()) && redirect_sites(code, sites, protection, is_go));
}

// This searches a mapping of its own, which no debugger has changed, and which does not stay in memory.
bool search_file(const ElfFile& file, FileRange range, CodeIdentity identity, SiteList& list) {
  const uint64_t skipped = range.offset % kPage;
  const long copy = sys(SYS_mmap, 0, skipped + range.size, PROT_READ, MAP_PRIVATE, file.descriptor(),
                        range.offset - skipped);
  if (copy < 0) return false;
  const uint8_t* address = guest::pointer<const uint8_t>(copy) + skipped;
  const Code code = code_of(file, {address, range, PROT_READ});
  const Sites sites(code);
  const bool is_filled = sites.complete() && list.fill(identity, address, code, sites.all(), file.is_go());
  sys(SYS_munmap, copy, skipped + range.size);
  return is_filled;
}

bool may_have_list(CodeIdentity identity, const MappedCode& mapped) {
  return identity != 0 && mapped.range.size >= kWorthSaving && (mapped.protection & PROT_READ) != 0;
}

std::optional<bool> redirect_by(const SiteList& list, const MappedCode& mapped) {
  if (!list.fits(mapped.bytes())) return {};
  return redirect_found(list.code_in(mapped.bytes()), list.sites(), mapped.protection, list.is_go());
}

// Code that differs from its file has a breakpoint or another tool's patch in it, and is left alone.
[[gnu::noinline]] std::optional<bool> redirect_by_new_list(const ElfFile& file, const MappedCode& mapped) {
  const CodeIdentity identity = identity_of(file, mapped.range);
  SiteList list;
  if (!file.valid() || !search_file(file, mapped.range, identity, list)) return {};
  const std::optional<bool> all = redirect_by(list, mapped);
  if (all && may_have_list(identity, mapped)) list.save();
  return all.value_or(false);
}

}  // namespace

[[gnu::noinline]] std::optional<bool> redirect_by_saved_list(CodeIdentity identity,
                                                             const MappedCode& mapped) {
  SiteList list;
  return may_have_list(identity, mapped) && list.load(identity) ? redirect_by(list, mapped) : std::nullopt;
}

bool redirect_by_search(const ElfFile& file, const MappedCode& mapped) {
  if ((mapped.protection & PROT_READ) == 0) return false;
  const KeptVectors kept;
  if (const std::optional<bool> all = redirect_by_new_list(file, mapped)) return *all;
  const Code code = code_of(file, mapped);
  const Sites sites(code);
  return redirect_found(code, sites.all(), mapped.protection, !sites.all().empty() && file.is_go()) &&
         sites.complete();
}

bool redirect(const ElfFile& file, const MappedCode& mapped) {
  const std::optional<bool> all = redirect_by_saved_list(identity_of(file, mapped.range), mapped);
  return all ? *all : redirect_by_search(file, mapped);
}

}  // namespace nearwire::front
