// How the desks of a HeldChannel come and go (journal/desks.md).
#include <algorithm>

#include "agent/broker/held_channel.hpp"
#include "agent/channels/ending.hpp"

namespace nearwire::agent {

std::optional<uint32_t> HeldChannel::find_desk(int side, const Party& party, uint32_t lane) const {
  const auto found = std::ranges::find_if(desks_[side], [&](const Desk& desk) {
    return desk.party != nullptr && desk.session == party.session && desk.lane == lane;
  });
  return found != desks_[side].end() ? std::optional<uint32_t>(found - desks_[side].begin()) : std::nullopt;
}

bool HeldChannel::has_party(int side, const Party& party) const {
  return std::ranges::count(desks_[side], &party, &Desk::party) != 0;
}

Party* HeldChannel::party_of(const SlotEnd& end) const {
  return end.desk < desks_[end.side].size() ? desks_[end.side][end.desk].party : nullptr;
}

bool HeldChannel::has_ended(int side, uint32_t desk) const {
  return desk < desks_[side].size() && desks_[side][desk].party == nullptr;
}

// A side's first desk maps the pool as it grows, unless it has siblings already, who would wait for that.
void HeldChannel::send_grant(uint32_t side, uint32_t number, uint32_t peers_desk) {
  Desk& desk = desks_[side][number];
  const Desk& peer = desks_[1 - side][peers_desk];
  const bool maps_whole =
      number != 0 || (is_claimed() && std::ranges::count(vm(static_cast<int>(side)).parties,
                                                         desk.party->family, &Party::family) > 1);
  if (maps_whole && number == 0) memory().header.mapped_blocks[side].store(channel::kBlocks);
  desk.told = uint64_t{1} << peers_desk;
  desk.party->tell(wire::Grant{.side = side,
                               .channel = id_,
                               .peers_name = peer.name,
                               .peers_netns = is_claimed() ? vm(1 - static_cast<int>(side)).netns_cookie : 0,
                               .desk = static_cast<uint16_t>(number),
                               .peers_desk = static_cast<uint16_t>(peers_desk),
                               .lane = static_cast<uint16_t>(desk.lane),
                               .maps_whole = maps_whole},
                   {memfd_, desk.bell, peer.bell});
}

void HeldChannel::add_desk(int side, Party& party, uint32_t lane, base::Descriptor bell) {
  const auto number = static_cast<uint32_t>(desks_[side].size());
  channel::Occupant note{party.name, party.pid, lane, 0};
  note.proof = commons_.signer.sign(id_, side, number, note);
  memory().later_occupants[number - 1][side] = note;
  memory().later_desk_count[side].store(number);
  desks_[side].push_back(
      {&party, party.session, party.name, lane, std::make_shared<base::Descriptor>(std::move(bell))});
  kept_[side].add(1);
  control_.add(cost_of_slots(slots()));
  const auto& peers = desks_[1 - side];
  send_grant(side, number, std::ranges::find(peers, ends_[1 - side].party, &Desk::party) - peers.begin());
  unused_ticks_ = 0;
}

void HeldChannel::introduce_to(const Party* only) {
  if (!memfd_) return;
  for (const uint16_t side : {0, 1}) {
    for (size_t number = 0; number < desks_[side].size(); ++number) {
      Desk& desk = desks_[side][number];
      if (desk.party == nullptr || (only != nullptr && desk.party != only)) continue;
      const std::vector<Desk>& peers = desks_[1 - side];
      for (size_t next = 0; next < peers.size();) {
        wire::Introduction message{.side = side, .desk = static_cast<uint16_t>(number), .channel = id_};
        Enclosures bells;
        for (; next < peers.size() && bells.size() < wire::Introduction::kMost; ++next) {
          if (peers[next].party == nullptr || (desk.told >> next & 1) != 0) continue;
          message.peers_desks |= uint64_t{1} << next;
          message.names[bells.size()] = peers[next].name;
          bells.push_back(peers[next].bell);
        }
        desk.told |= message.peers_desks;
        if (!bells.empty()) desk.party->tell(message, std::move(bells));
      }
    }
  }
}

void HeldChannel::take_no_newcomers() {
  introduce_to(nullptr);
  let_go_of_files();
}

void HeldChannel::let_go_of_files() {
  memfd_.reset();
  for (const int side : {0, 1}) {
    for (Desk& desk : desks_[side]) desk.bell.reset();
    kept_[side].add(-kept_[side].amount());
  }
}

bool HeldChannel::may_never_meet(int side, uint32_t desk, uint32_t peers_desk) const {
  return is_adopted_ && ((memory().desk(side, desk).known.load() >> peers_desk & 1) == 0 ||
                         (memory().desk(1 - side, peers_desk).known.load() >> desk & 1) == 0);
}

// A guest that ends its session by choice has said that it knows nobody, and may still be reading its slots.
// Nobody repairs what the dead leave, so a channel is replaced once that is much.
bool HeldChannel::can_outlive(const Party& dead) const {
  constexpr uint32_t kMostSlots = channel::kSlots / 4;
  constexpr uint64_t kMostBytes = 64 << 10;
  for (const int side : {0, 1}) {
    bool has_survivor = false;
    for (uint32_t number = 0; number < desks_[side].size(); ++number) {
      const Desk& desk = desks_[side][number];
      has_survivor |= desk.party != nullptr && desk.party != &dead;
      if (desk.party == &dead && desk.is_mapped && memory().desk(side, number).known.load() == 0)
        return false;
    }
    if (!has_survivor) return false;
  }
  uint32_t lost_slots = 0;
  uint64_t lost_bytes = 0;
  for (uint32_t slot = 0, count = slots(); slot < count; ++slot) {
    for (const SlotEnd& end : ends_of(slot)) {
      const Party* const party = party_of(end);
      if (!channel::Cell{memory().cell(slot).load()}.has(end.side) || (party != nullptr && party != &dead))
        continue;
      ++lost_slots;
      lost_bytes += channel::unread_in(end.incoming());
    }
  }
  return lost_slots <= kMostSlots && lost_bytes <= kMostBytes;
}

void HeldChannel::end_desk(int side, uint32_t number, uint64_t seal) {
  Desk& desk = desks_[side][number];
  std::vector<uint32_t> own = live_slots();
  std::erase_if(own, [&](uint32_t slot) {
    const channel::Cell cell{memory().cell(slot).load()};
    return !cell.has(side) || cell.desk(side) != number;
  });
  if (own.empty()) {
    memory().desk(side, number).state.fetch_or(channel::Desk::kDied | channel::Desk::kCleared);
  } else {
    std::shared_ptr<Barrier> clearings = clearings_.lock();
    if (!clearings) clearings_ = clearings = std::make_shared<Barrier>(commons_.loop);
    std::vector<Sealing::Part> parts = seal_slots(own);
    std::erase_if(parts, [](const Sealing::Part& part) { return part.ends.empty(); });
    commons_.sealing.begin(seal, file_, {own, &memory().desk(side, number)}, std::move(parts), clearings);
  }
  if (std::exchange(desk.bell, nullptr)) kept_[side].add(-1);
  desk.party = nullptr;
  if (number == 0) memory().header.mapped_blocks[side].store(channel::kBlocks);
  ends_[side].party = std::ranges::find_if(desks_[side], &Desk::party)->party;
}

// The dead are marked first, since a peer that meets the seal goes by that.
std::vector<Sealing::Part> HeldChannel::seal_slots(const std::vector<uint32_t>& slots) {
  const auto now = static_cast<uint32_t>(__builtin_ia32_rdtsc() >> 10) | 1;  // a reset has no date
  for (const uint32_t slot : slots) {
    for (const SlotEnd& end : ends_of(slot)) {
      const Party* const party = party_of(end);
      if (party != nullptr && party->has_died && end.shared().has_ended.load() == 0)
        end.shared().ended_at.store(now);
    }
  }
  std::vector<Sealing::Part> parts;
  std::array<std::array<size_t, channel::kDesks>, 2> places{};
  for (const int side : {0, 1}) {
    for (uint32_t number = 0; number < desks_[side].size(); ++number) {
      Party* const party = desks_[side][number].party;
      if (party == nullptr) continue;
      if (party->has_died) memory().desk(side, number).state.fetch_or(channel::Desk::kDied);
      places[side][number] = parts.size();
      parts.push_back({party, side, number});
    }
  }
  for (const uint32_t slot : slots) {
    seal_slot(memory(), slot);
    forget_sockets(slot);
    for (const SlotEnd& end : ends_of(slot)) {
      if (party_of(end) != nullptr && end.shared().hold.load() == channel::Hold::kAttached)
        parts[places[end.side][end.desk]].ends.push_back(end);
    }
  }
  return parts;
}

}  // namespace nearwire::agent
