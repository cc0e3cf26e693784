#include "guest/link/relatives.hpp"

#include <algorithm>

#include "guest/sys/marks.hpp"

namespace nearwire::guest {
namespace {

struct SharedReset {
  Atomic<uint64_t> cookie;
  Atomic<int> error;
};

struct SharedPage {
  // The low half counts the relatives that are unmarked. One that is killed meanwhile stays counted, and the
  // others then depend on the agent's search. The high half counts how often the low half has risen.
  Atomic<uint64_t> unmarked;
  SharedReset resets[250];
};

SharedPage* page;  // null until the first fork
constexpr uint64_t kOneMoreUnmarked = (uint64_t{1} << 32) + 1;
// There was no memory for that page, so any relative may be unmarked.
bool lacks_shared_word;

uint64_t shared_word() {
  return page != nullptr ? page->unmarked.load() : 0;
}

wire::MarkField heirs_field(const Mapping& mapping, uint32_t side) {
  return {wire::kHolderMark.start + static_cast<int64_t>((mapping.id * 2 + side) % wire::kMarkValues), 1};
}

}  // namespace

void begin_unmarked() {
  if (page == nullptr) page = static_cast<SharedPage*>(map_memory(sizeof *page, MAP_SHARED | MAP_ANONYMOUS));
  if (page == nullptr) lacks_shared_word = true;
  if (!lacks_shared_word) page->unmarked.fetch_add(kOneMoreUnmarked);
}

void end_unmarked() {
  if (!lacks_shared_word) page->unmarked.fetch_sub(1);
}

MarkedSpell::MarkedSpell() : at_start_(shared_word()) {}

bool MarkedSpell::has_lasted() const {
  return !lacks_shared_word && static_cast<uint32_t>(at_start_) == 0 && shared_word() == at_start_;
}

Atomic<int>* share_reset(uint64_t cookie) {
  if (page == nullptr || cookie == 0) return nullptr;
  for (SharedReset& reset : page->resets) {
    uint64_t owner = reset.cookie.load();
    if (owner == 0) {
      // First, so that no relative takes the error for reported. At worst it is reported twice.
      reset.error.store(ECONNRESET);
      if (reset.cookie.compare_exchange(owner, cookie)) return &reset.error;
    }
    if (owner == cookie) return &reset.error;
  }
  return nullptr;
}

bool has_relative_reported_reset(uint64_t cookie) {
  return page != nullptr && cookie != 0 &&
         std::ranges::any_of(page->resets, [cookie](const SharedReset& reset) {
           return reset.cookie.load() == cookie && reset.error.load() == 0;
         });
}

// Of the channels that have ended, only inherited ones have bells.
void mark_as_heir() {
  ended_mappings.for_each([](Mapping& mapping) {
    if (mapping.bell >= 0 && !set_process_mark(mapping.bell, heirs_field(mapping, mapping.side)))
      begin_unmarked();
  });
}

// A channel that has lost its bells cannot tell, and counts as having heirs.
bool has_heirs(const Mapping& mapping) {
  const MarkedSpell spell;
  return mapping.bell < 0 || find_mark(mapping.bell, heirs_field(mapping, mapping.side)) ||
         !spell.has_lasted();
}

bool peer_has_heirs(Mapping& mapping) {
  const Locked locked(mapping.their_bell_lock);
  return mapping.their_bell >= 0 && find_mark(mapping.their_bell, heirs_field(mapping, 1 - mapping.side));
}

KeepingHeirsMarks::KeepingHeirsMarks() {
  ended_mappings.for_each([&](const Mapping& mapping) { is_heir_ |= mapping.bell >= 0; });
  if (is_heir_) begin_unmarked();
}

KeepingHeirsMarks::~KeepingHeirsMarks() {
  if (!is_heir_) return;
  mark_as_heir();
  end_unmarked();
}

}  // namespace nearwire::guest
