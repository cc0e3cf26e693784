#include "front/common/sites.hpp"

#include "front/common/byte_search.hpp"
#include "front/common/listing.hpp"
#include "front/common/system.hpp"

namespace nearwire::front {
namespace {

constexpr size_t kMostSites = 8192;  // glibc has about 550
constexpr size_t kLongestCode = 1UL << 30;

// The last bytes of `syscall`, `wrfsbase`, `wrgsbase` and `int $0x80`.
constexpr auto kCandidates = [](const uint8_t* at) {
  return (has_byte(at, 0, 0x0f) &
          (has_byte(at, 1, 0x05) | (has_byte(at, 1, 0xae) & has_byte(at, 2, 0xd0, 0xf0)))) |
         (has_byte(at, 0, 0xcd) & has_byte(at, 1, 0x80));
};

// Only a libc, a linker or a language's runtime makes these by itself.
bool is_runtimes(const Site& site) {
  return site.number == SYS_arch_prctl || site.number == SYS_rt_sigaction;
}

// Unwinders know the return from a signal by its bytes, and the guest so knows musl's end of a thread.
// Debuggers must find the callers of threads that wait for a lock.
bool must_stay_as_it_is(const Site& site) {
  return site.number == SYS_rt_sigreturn || site.number == SYS_exit || site.number == SYS_exit_group ||
         site.number == SYS_munmap || site.number == SYS_futex;
}

}  // namespace

Suspects Sites::among(Code constants, Code code, const FileImage& file) {
  constexpr size_t kMostSuspects = 1 << 18;
  if (constants.size() > UINT32_MAX) return {{}, true};  // an offset could not name them all
  uint32_t* suspects = nullptr;
  size_t count = 0;
  bool is_found = false;
  for_each_match(constants, kCandidates, [&](uint32_t offset) {
    if (is_found || constants[offset + 1] == 0xae || !runs_on_as_code(constants, offset + kSystemCallLength))
      return;
    if (suspects == nullptr)
      suspects = static_cast<uint32_t*>(guest::map_private(kMostSuspects * sizeof offset));
    is_found = suspects == nullptr || count == kMostSuspects || follows_its_number(constants, offset);
    if (!is_found) suspects[count++] = offset;
  });
  is_found = is_found || (count != 0 && is_any_led_to({suspects, count}, constants, code, file));
  const Code bytes =
      count != 0 ? constants.first(suspects[count - 1] + kSystemCallLength).subspan(suspects[0]) : Code();
  if (suspects != nullptr) sys(SYS_munmap, suspects, kMostSuspects * sizeof *suspects);
  return {bytes, is_found};
}

struct Sites::Workspace {
  Listing listing;
  Site sites[kMostSites];
  Landings landings[kMostSites];
};

Sites::Sites(Code code, const FileImage& file) : code_(code), complete_(code.size() <= kLongestCode) {
  if (!complete_) return;
  for_each_match(code, kCandidates, [this](uint32_t offset) { consider(offset); });
  if (count_ == 0) return;
  landings_ = work_->landings;
  mark_landings(file);
  plan();
  if (file.headers != nullptr && expose(file)) plan();
}

void Sites::plan() {
  uint32_t free_from = 0;
  for (size_t index = 0; index < count_; ++index) {
    Site& site = work_->sites[index];
    if (work_->listing.read(code_, site.offset) == Listing::Verdict::kSystemCall)
      work_->listing.plan(site, free_from, landings_[index]);
    free_from = site.end();
  }
}

// No program can know the layout of a shared libc, and Go's compiler computes no address in a function. A
// static program's own code cannot be told from its libc's, except that it must name what it computes from.
// Returns whether any site is exposed.
bool Sites::expose(const FileImage& file) {
  const bool has_runtime = std::ranges::any_of(all(), is_runtimes);
  if (has_runtime && (!file.headers->is_program() || file.headers->is_go())) return false;
  if (has_runtime) expose_named_functions(file);
  bool is_any = false;
  for (size_t index = 0; index < count_; ++index) {
    bool& is_exposed = landings_[index].is_exposed;
    is_exposed = (is_exposed || !has_runtime) && !must_stay_as_it_is(work_->sites[index]);
    is_any |= is_exposed;
    landings_[index].is_low = file.headers->header().e_type == ET_EXEC;
  }
  return is_any;
}

Sites::~Sites() {
  if (work_ != nullptr) sys(SYS_munmap, work_, sizeof(Workspace));
}

std::span<const Site> Sites::all() const {
  return count_ == 0 ? std::span<Site>() : std::span(work_->sites, count_);
}

bool Sites::is_instruction_at(uint32_t offset) {
  return work_->listing.is_instruction_at(code_, offset);
}

void Sites::consider(uint32_t offset) {
  if (work_ == nullptr) work_ = static_cast<Workspace*>(guest::map_private(sizeof(Workspace)));
  if (work_ == nullptr || count_ == kMostSites) {
    complete_ = false;
  } else if (code_[offset + 1] == 0xae) {
    bases_set_ |= work_->listing.base_set_at(code_, offset);
  } else if (code_[offset] == 0xcd ? work_->listing.is_instruction_at(code_, offset)
                                   : work_->listing.read(code_, offset) != Listing::Verdict::kNotSystemCall) {
    work_->sites[count_++] = Site::at(offset);
  }
}

}  // namespace nearwire::front
