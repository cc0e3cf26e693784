#include "agent/placement/vigils.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <set>

namespace nearwire::agent {
namespace {

constexpr auto kBetweenLooks = std::chrono::milliseconds(1);

void alarm(wire::Vigil& shared) {
  shared.is_kept.store(0);
  shared.alarms.fetch_add(1);
  syscall(SYS_futex, &shared.alarms, FUTEX_WAKE, 1);
}

}  // namespace

void Vigils::keep(std::span<wire::Vigil* const> wanted) {
  if (kept_.empty() && !wanted.empty()) await_look();
  std::set<wire::Vigil*> added(wanted.begin(), wanted.end());
  std::erase_if(kept_, [&added](const Kept& each) {
    const bool ends = added.erase(each.shared) == 0;
    if (ends) alarm(*each.shared);
    return ends;
  });
  for (wire::Vigil* shared : added) kept_.push_back({.shared = shared});
}

void Vigils::drop(wire::Vigil& shared) {
  if (std::erase_if(kept_, [&shared](const Kept& each) { return each.shared == &shared; }) > 0) alarm(shared);
}

void Vigils::await_look() {
  timer_.expires_after(kBetweenLooks);
  timer_.async_wait([this](const std::error_code& cancelled) {
    if (cancelled || kept_.empty()) return;
    std::ranges::for_each(kept_, look);
    await_look();
  });
}

void Vigils::look(Kept& vigil) {
  const uint32_t turn = vigil.shared->turn.load();
  if (std::exchange(vigil.turn, turn) != turn || turn == 0) {
    vigil.has_alarmed = false;
    if (vigil.shared->is_kept.load() == 0) vigil.shared->is_kept.store_release(1);
  } else if (!std::exchange(vigil.has_alarmed, true)) {
    alarm(*vigil.shared);
  }
}

}  // namespace nearwire::agent
