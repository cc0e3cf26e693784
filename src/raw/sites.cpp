#include "raw/sites.hpp"

#include <emmintrin.h>

#include <algorithm>

#include "raw/listing.hpp"
#include "raw/system.hpp"

namespace nearwire::raw {
namespace {

constexpr size_t kMostSites = 16384;  // glibc has about 550
constexpr size_t kLongestCode = 1UL << 30;

__m128i equal(__m128i bytes, uint8_t value) {
  return _mm_cmpeq_epi8(bytes, _mm_set1_epi8(static_cast<char>(value)));
}

// Calls `visit` with the offset of each pair of adjacent bytes that `match` picks out.
template <typename Match, typename Visit>
void for_each_pair(Code code, Match match, Visit visit) {
  constexpr size_t kStep = 64;
  const auto scan = [&](const uint8_t* bytes, size_t base) {
    uint64_t found = 0;
    for (size_t part = 0; part < kStep; part += sizeof(__m128i)) {
      const __m128i first = _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes + part));
      const __m128i second = _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes + part + 1));
      found |= static_cast<uint64_t>(_mm_movemask_epi8(match(first, second))) << part;
    }
    for (; found != 0; found &= found - 1) visit(static_cast<uint32_t>(base + __builtin_ctzl(found)));
  };
  size_t base = 0;
  for (; base + kStep < code.size(); base += kStep) scan(&code[base], base);
  uint8_t last[kStep + 1] = {};
  std::copy(code.begin() + static_cast<long>(base), code.end(), last);
  scan(last, base);
}

}  // namespace

struct Sites::Workspace {
  Listing listing;
  Site sites[kMostSites];

  // A bit for each byte of the code, set if a long jump may land there.
  uint8_t* landings() { return reinterpret_cast<uint8_t*>(this + 1); }
};

Sites::Sites(Code code)
    : code_(code),
      work_(static_cast<Workspace*>(guest::map_private(workspace_size()))),
      complete_(work_ != nullptr && code.size() <= kLongestCode) {
  if (!complete_) return;
  for_each_pair(
      code_, [](__m128i first, __m128i second) { return equal(first, 0x0f) & equal(second, 0x05); },
      [this](uint32_t offset) { consider(offset); });
}

Sites::~Sites() {
  if (work_ != nullptr) sys(SYS_munmap, work_, workspace_size());
}

size_t Sites::workspace_size() const {
  return sizeof(Workspace) + code_.size() / 8 + 1;
}

std::span<const Site> Sites::all() const {
  return count_ == 0 ? std::span<Site>() : std::span(work_->sites, count_);
}

void Sites::consider(uint32_t offset) {
  const Listing::Verdict verdict = work_->listing.read(code_, offset);
  if (verdict == Listing::Verdict::kNotSystemCall) return;
  if (count_ == kMostSites) {
    complete_ = false;
    return;
  }
  if (count_ == 0) find_long_jumps();
  Site& site = work_->sites[count_++];
  site = {.offset = offset};
  if (verdict == Listing::Verdict::kSystemCall) work_->listing.plan(site, free_from_, work_->landings());
  free_from_ = offset + kSystemCallLength + site.after;
}

// Takes any bytes that look like `jmp rel32` or `jcc rel32` for one. A mistake only costs a site some room.
void Sites::find_long_jumps() {
  const auto is_jump = [](__m128i first, __m128i second) {
    const __m128i high_nibble = second & _mm_set1_epi8(static_cast<char>(0xf0));
    return equal(second, 0xe9) | (equal(first, 0x0f) & equal(high_nibble, 0x80));
  };
  constexpr uint32_t kDisplacement = sizeof(uint32_t);
  if (code_.size() <= kDisplacement) return;
  for_each_pair(code_.first(code_.size() - kDisplacement), is_jump,
                [code = code_, landings = work_->landings()](uint32_t offset) {
                  uint32_t target = 0;
                  __builtin_memcpy(&target, &code[offset + 2], kDisplacement);
                  target += offset + 2 + kDisplacement;
                  if (target < code.size()) landings[target / 8] |= 1U << (target % 8);
                });
}

}  // namespace nearwire::raw
