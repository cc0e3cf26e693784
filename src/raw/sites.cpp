#include "raw/sites.hpp"

#include <emmintrin.h>

#include <algorithm>

#include "raw/listing.hpp"
#include "raw/system.hpp"

namespace nearwire::raw {
namespace {

constexpr size_t kMostSites = 16384;  // glibc has about 550
constexpr size_t kLongestCode = 1UL << 30;

// Nearly all long jumps stay within their function, and lead less far than this.
constexpr uint32_t kNear = (64 << 10) + 256;
constexpr uint32_t kLongJump = 6;  // bytes, from the one before `jmp` or the first of `jcc`

// For each of 16 addresses, the byte at some distance.
__m128i load(const uint8_t* addresses, int distance) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i*>(addresses + distance));
}

__m128i repeat(uint8_t value) {
  return _mm_set1_epi8(static_cast<char>(value));
}

__m128i equal(__m128i bytes, uint8_t value) {
  return _mm_cmpeq_epi8(bytes, repeat(value));
}

constexpr auto kSystemCalls = [](const uint8_t* at) {
  return equal(load(at, 0), 0x0f) & equal(load(at, 1), 0x05);
};

constexpr auto kLongJumps = [](const uint8_t* at) {
  return equal(load(at, 1), 0xe9) | (equal(load(at, 0), 0x0f) & equal(load(at, 1) & repeat(0xf0), 0x80));
};

// Those whose displacement does not end in 0000 or FFFF.
constexpr auto kFarJumps = [](const uint8_t* at) {
  const __m128i sign = _mm_cmplt_epi8(load(at, 5), _mm_setzero_si128());
  return _mm_andnot_si128(_mm_cmpeq_epi8(load(at, 4), sign) & _mm_cmpeq_epi8(load(at, 5), sign),
                          kLongJumps(at));
};

// Calls `visit` with each offset that `match` picks out, from `begin` to at least `end`.
template <typename Match, typename Visit>
void for_each_match(Code code, size_t begin, size_t end, Match match, Visit visit) {
  constexpr size_t kStep = 64;
  uint8_t last[kStep + kLongJump];
  for (size_t base = begin; base < std::min(end, code.size()); base += kStep) {
    const uint8_t* bytes = &code[base];
    if (base + sizeof(last) > code.size()) {
      std::fill(std::copy(bytes, code.data() + code.size(), last), std::end(last), 0);
      bytes = last;
    }
    uint64_t found = 0;
#pragma GCC unroll 4
    for (size_t part = 0; part < kStep; part += sizeof(__m128i)) {
      found |= static_cast<uint64_t>(_mm_movemask_epi8(match(bytes + part))) << part;
    }
    for (; found != 0; found &= found - 1) visit(static_cast<uint32_t>(base + __builtin_ctzl(found)));
  }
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
  for_each_match(code_, 0, code_.size(), kSystemCalls, [this](uint32_t offset) { consider(offset); });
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
  find_long_jumps(offset);
  Site& site = work_->sites[count_++];
  site = {.offset = offset};
  if (verdict == Listing::Verdict::kSystemCall) work_->listing.plan(site, free_from_, work_->landings());
  free_from_ = offset + kSystemCallLength + site.after;
}

// Marks what can land near `site`. Any bytes that look like `jmp rel32` or `jcc rel32` are taken for one,
// since a mistake only costs a site some room.
void Sites::find_long_jumps(uint32_t site) {
  const auto mark = [code = code_, landings = work_->landings()](uint32_t offset) {
    uint32_t target = 0;
    if (offset + kLongJump > code.size()) return;
    __builtin_memcpy(&target, &code[offset + kLongJump - sizeof(target)], sizeof(target));
    target += offset + kLongJump;
    if (target < code.size()) landings[target / 8] |= 1U << (target % 8);
  };
  if (count_ == 0) for_each_match(code_, 0, code_.size(), kFarJumps, mark);
  for_each_match(code_, std::max(searched_, site - std::min(site, kNear)), site + kNear, kLongJumps, mark);
  searched_ = site + kNear;
}

}  // namespace nearwire::raw
