#include "front/common/sites.hpp"

#include <emmintrin.h>

#include <algorithm>

#include "front/common/listing.hpp"
#include "front/common/system.hpp"

namespace nearwire::front {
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

// The long jumps that go 64 KiB or more, so that their displacement's high bytes are not 0000 or FFFF.
constexpr auto kFarJumps = [](const uint8_t* at) {
  const __m128i sign = _mm_cmplt_epi8(load(at, 5), _mm_setzero_si128());
  return _mm_andnot_si128(_mm_cmpeq_epi8(load(at, 4), sign) & _mm_cmpeq_epi8(load(at, 5), sign),
                          kLongJumps(at));
};

// Both at once, since a large program's code does not fit in the cache.
constexpr auto kSystemCallsAndFarJumps = [](const uint8_t* at) { return kSystemCalls(at) | kFarJumps(at); };

// Any bytes that look like `jmp rel32` or `jcc rel32` are taken for one, since a mistake only costs a site
// some room. Returns the code's size or more if it leads outside.
size_t target_of_long_jump(Code code, uint32_t offset) {
  uint32_t distance = 0;
  if (offset + kLongJump > code.size()) return code.size();
  __builtin_memcpy(&distance, &code[offset + kLongJump - sizeof(distance)], sizeof(distance));
  return offset + kLongJump + distance;
}

// Calls `visit` with each offset that `match` picks out, from `begin` to at least `end`.
template <typename Match, typename Visit>
void for_each_match(Code code, size_t begin, size_t end, Match match, Visit visit) {
  constexpr size_t kStep = 64;
  constexpr size_t kAhead = 2048;  // the processor's own prefetching stops at each page
  uint8_t last[kStep + kLongJump];
  for (size_t base = begin; base < std::min(end, code.size()); base += kStep) {
    const uint8_t* bytes = &code[base];
    __builtin_prefetch(bytes + kAhead);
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
};

Sites::Sites(Code code)
    : code_(code),
      work_(static_cast<Workspace*>(guest::map_private(workspace_size()))),
      complete_(work_ != nullptr && code.size() <= kLongestCode) {
  if (!complete_) return;
  for (const uint32_t offset : survey()) consider(offset);
}

Sites::~Sites() {
  if (work_ != nullptr) sys(SYS_munmap, work_, workspace_size());
}

size_t Sites::workspace_size() const {
  return sizeof(Workspace) + most_matches() * sizeof(uint32_t) + code_.size() / 8 + 1;
}

uint32_t* Sites::matches() const {
  return reinterpret_cast<uint32_t*>(work_ + 1);
}

uint8_t* Sites::landings() const {
  return reinterpret_cast<uint8_t*>(matches() + most_matches());
}

void Sites::mark_landing(size_t offset) {
  if (offset < code_.size()) landings()[offset / 8] |= 1U << (offset % 8);
}

// The one pass over all the code. Returns the offsets of the bytes 0F 05, and marks the far jumps' landings
// near those. To mark them all would fault in every page of the marks.
std::span<const uint32_t> Sites::survey() {
  uint32_t* const first = matches();
  uint32_t* const last = first + most_matches();
  uint32_t* calls = first;  // these grow towards each other
  uint32_t* targets = last;
  for_each_match(code_, 0, code_.size(), kSystemCallsAndFarJumps, [&](uint32_t offset) {
    if (calls == targets) {
      complete_ = false;
    } else if (offset + 1 < code_.size() && code_[offset + 1] == 0x05) {
      *calls++ = offset;
    } else if (const size_t target = target_of_long_jump(code_, offset); target < code_.size()) {
      *--targets = target;
    }
  });
  for (const uint32_t target : std::span(targets, last)) {
    const uint32_t* call = std::lower_bound(first, calls, target - std::min(target, Listing::kLookAround));
    if (call != calls && *call <= target + Listing::kLookAround) mark_landing(target);
  }
  return {first, calls};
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
  site = {.offset = offset, .number = Site::kAnyNumber, .before = 0, .after = 0};
  if (verdict == Listing::Verdict::kSystemCall) work_->listing.plan(site, free_from_, landings());
  free_from_ = offset + kSystemCallLength + site.after;
}

// Marks the landings of the long jumps around `site`, which `survey` has left out.
void Sites::find_long_jumps(uint32_t site) {
  for_each_match(code_, std::max(searched_, site - std::min(site, kNear)), site + kNear, kLongJumps,
                 [this](uint32_t offset) { mark_landing(target_of_long_jump(code_, offset)); });
  searched_ = site + kNear;
}

}  // namespace nearwire::front
