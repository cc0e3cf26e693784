#include "guest/link/relatives.hpp"

#include "guest/sys/marks.hpp"

namespace nearwire::guest {
namespace {

// Null until the first fork. The low half counts the relatives that are unmarked. One that is killed
// meanwhile stays counted, and the others then depend on the agent's search. The high half counts how often
// the low half has risen.
Atomic<uint64_t>* unmarked;
constexpr uint64_t kOneMoreUnmarked = (uint64_t{1} << 32) + 1;
// There was no memory for that word, so any relative may be unmarked.
bool lacks_shared_word;

uint64_t shared_word() {
  return unmarked != nullptr ? unmarked->load() : 0;
}

wire::MarkField heirs_field(const Mapping& mapping, uint32_t side) {
  return {wire::kHolderMark.start + static_cast<int64_t>((mapping.id * 2 + side) % wire::kMarkValues), 1};
}

}  // namespace

void begin_unmarked() {
  if (unmarked == nullptr)
    unmarked = static_cast<Atomic<uint64_t>*>(map_memory(sizeof *unmarked, MAP_SHARED | MAP_ANONYMOUS));
  if (unmarked == nullptr) lacks_shared_word = true;
  if (!lacks_shared_word) unmarked->fetch_add(kOneMoreUnmarked);
}

void end_unmarked() {
  if (!lacks_shared_word) unmarked->fetch_sub(1);
}

MarkedSpell::MarkedSpell() : at_start_(shared_word()) {}

bool MarkedSpell::has_lasted() const {
  return !lacks_shared_word && static_cast<uint32_t>(at_start_) == 0 && shared_word() == at_start_;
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
