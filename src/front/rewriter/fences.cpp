#include "front/rewriter/fences.hpp"

#include "front/common/system.hpp"
#include "front/rewriter/generated_code.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/sys/lock.hpp"

namespace nearwire::front {
namespace {

uint64_t word_around(uintptr_t address) {
  uint64_t word = 0;
  guest::copy_from_outside(&word, guest::pointer<void>(guest::word(address & -sizeof word)), sizeof word);
  return word;
}

struct Fence {
  uintptr_t first;               // the address of its first suspect
  guest::Atomic<uintptr_t> end;  // of its pages. 0 while the rest is not valid
  uint64_t sample;               // tells its library from other memory, once that has been unloaded
  int protection;

  [[nodiscard]] bool overlaps(uintptr_t from, uintptr_t until) const {
    return from < end.load() && page_down(first) < until;
  }
  [[nodiscard]] bool is_in_use() const { return word_around(first) == sample; }
  [[nodiscard]] bool protect(int wanted) const {
    const uintptr_t until = end.load();
    return until == 0 || sys(SYS_mprotect, page_down(first), until - page_down(first), wanted) == 0;
  }
};

constexpr size_t kMostFences = 2048;

guest::Atomic<Fence*> table;
guest::Atomic<size_t> count;

std::span<Fence> fences() {
  const size_t known = std::min(count.load(), kMostFences);
  return {table.load(), known};
}

// A library that is loaded again and again mostly comes to the same address.
Fence* place_for(uintptr_t first) {
  for (Fence& each : fences()) {
    if (each.first == first) return &each;
  }
  if (Fence* none = nullptr; table.load() == nullptr) {
    auto* made = static_cast<Fence*>(guest::map_private(kMostFences * sizeof(Fence)));
    if (made == nullptr) return nullptr;
    if (!table.compare_exchange(none, made)) sys(SYS_munmap, made, kMostFences * sizeof(Fence));
  }
  const size_t index = count.fetch_add(1);
  return index < kMostFences ? table.load() + index : nullptr;
}

void remove_between(uintptr_t from, uintptr_t until) {
  for (Fence& each : fences()) {
    if (each.overlaps(from, until) && (!each.is_in_use() || each.protect(each.protection))) each.end.store(0);
  }
}

}  // namespace

bool fence(Code suspects, int protection) {
  const auto first = reinterpret_cast<uintptr_t>(suspects.data());
  Fence* place = place_for(first);
  if (place == nullptr) return false;
  place->first = first;
  place->sample = *guest::pointer<const uint64_t>(guest::word(first & -sizeof(uint64_t)));
  place->protection = protection;
  place->end.store(page_up(first + suspects.size()));
  return place->protect(protection & ~PROT_EXEC);
}

// The entry stays, since other threads may have faulted too.
bool pass_fence_at(const uint8_t* address) {
  const auto at = reinterpret_cast<uintptr_t>(address);
  for (const Fence& each : fences()) {
    if (!each.overlaps(at, at + 1) || !each.is_in_use()) continue;
    meet_unsearchable_code();
    return each.protect(each.protection);
  }
  return false;
}

void remove_fences_in(Code pages) {
  const auto from = reinterpret_cast<uintptr_t>(pages.data());
  remove_between(from, from + pages.size());
}

void remove_all_fences() {
  remove_between(0, UINTPTR_MAX);
}

}  // namespace nearwire::front
