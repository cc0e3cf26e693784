#include "guest/link/relatives.hpp"

#include <fcntl.h>

#include <algorithm>

#include "guest/sys/proc.hpp"

namespace nearwire::guest {
namespace {

struct alignas(4096) SharedPage {
  // The low half counts the relatives that are unmarked. If one that is killed meanwhile stays counted, the
  // sockets that the others share stay on TCP. The high half counts how often the low half has risen.
  Atomic<uint64_t> unmarked;
  Atomic<uint32_t> newborns[20];  // the number of a birth whose child is still counted, or 0
};

static_assert(sizeof(SharedPage) == 4096);

// Shared memory is mapped over this, so that a fork takes no address that the program has left free.
SharedPage family_page;
SharedPage* page;  // null until the first fork, or if there was no memory. Any relative may be unmarked then
constexpr uint64_t kOneMoreUnmarked = (uint64_t{1} << 32) + 1;

uint64_t shared_word() {
  return page != nullptr ? page->unmarked.load() : kOneMoreUnmarked;
}

// This process's latest child in each place of `newborns`. Only a parent can trust a process id.
struct Newborn {
  uint32_t number;
  uint32_t process;
};
Newborn births[sizeof(SharedPage::newborns) / sizeof(uint32_t)];
Newborn* birth_under_way;  // null if it has no place

void end_birth(Newborn& birth) {
  uint32_t number = std::exchange(birth.number, 0);
  if (page->newborns[&birth - births].compare_exchange(number, 0)) end_unmarked();
}

bool is_counted(const Newborn& birth) {
  return birth.number != 0 && page->newborns[&birth - births].load() == birth.number;
}

void forget_dead_newborns() {
  for (Newborn& birth : births) {
    if (is_counted(birth) && !is_alive(birth.process)) end_birth(birth);
  }
}

}  // namespace

// A page that is in good order serves as well as a new one. So does one that counts only this process's own
// newborns, since their deaths are noticed. A busy server nearly always has some.
void found_family() {
  const auto own = page != nullptr ? std::ranges::count_if(births, is_counted) : 0;
  if (static_cast<uint32_t>(shared_word()) <= own) return;
  std::ranges::fill(births, Newborn{});
  page = static_cast<SharedPage*>(map_memory(sizeof *page, MAP_SHARED | MAP_ANONYMOUS, -1, &family_page));
}

void begin_unmarked() {
  if (page != nullptr) page->unmarked.fetch_add(kOneMoreUnmarked);
}

void end_unmarked() {
  if (page != nullptr) page->unmarked.fetch_sub(1);
}

void expect_newborn() {
  birth_under_way = nullptr;
  if (page == nullptr) return;
  const auto number = static_cast<uint32_t>(page->unmarked.fetch_add(kOneMoreUnmarked) >> 32) * 2 + 1;
  for (int round = 0; round < 2; ++round, forget_dead_newborns()) {
    for (Newborn& birth : births) {
      uint32_t free = 0;
      if (!page->newborns[&birth - births].compare_exchange(free, number)) continue;
      birth.number = number;
      birth_under_way = &birth;
      return;
    }
  }
}

void note_newborn(long process) {
  if (process < 0) return birth_under_way != nullptr ? end_birth(*birth_under_way) : end_unmarked();
  if (birth_under_way != nullptr) birth_under_way->process = static_cast<uint32_t>(process);
}

void newborn_is_marked() {
  birth_under_way != nullptr ? end_birth(*birth_under_way) : end_unmarked();
  std::ranges::fill(births, Newborn{});
}

MarkedSpell::MarkedSpell() {
  if (page != nullptr && static_cast<uint32_t>(shared_word()) != 0) forget_dead_newborns();
  at_start_ = shared_word();
}

bool MarkedSpell::has_lasted() const {
  return static_cast<uint32_t>(at_start_) == 0 && shared_word() == at_start_;
}

}  // namespace nearwire::guest
