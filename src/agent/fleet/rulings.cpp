// What a host's knowledge of an address means for the connections to it.
//
// After a death that a host saw, each socket that has heard nothing since must answer for itself. Everything
// else is a presumption: a silent host, a host that has rebooted, a VM that went missing between two hosts,
// and whatever still answers at a dead VM's address. Its connections are kept while the address answers.
#include "agent/fleet/node.hpp"

namespace nearwire::fleet {

Ruling Node::ruling(const AddressKey& peer, Time now, Time silence_from) const {
  const Directory::Dossier* known = directory_.dossier(peer);
  if (known == nullptr || directory_.is_contested(peer)) return {};
  const AddressRecord& record = known->record;
  Ruling ruling{.reset_before = std::min(known->predecessor_died + kClockGrain, known->born - kClockGrain)};
  if (known->predecessor_died == kNever) ruling.reset_before = kNever;
  if (record.fate == VmFate::kRemoved) return ruling;
  if (record.fate == VmFate::kRunning) {
    // With no sign of an earlier owner, a close case is this one's own connection.
    const bool is_first = !known->has_had_other_owner;
    ruling.challenge_before = known->changed_hands + (is_first ? -kClockGrain : kClockGrain);
    if (ruling.reset_before != kNever)
      ruling.drained_by = std::min(ruling.challenge_before, known->born + kLongestQueue);
    ruling.has_agent = !peer.address.is_link_local();  // any router may have the same
    if (now - partitioned_ < kPartitionMemory) ruling.parted_before = partitioned_;
    if (known->awaits_restore(now)) return {.reset_before = ruling.reset_before};
    rule_on_silence(ruling, *known, silence_from, now);
    ruling.wants_ping = now < seeking_until_ && !known->departed &&
                        membership_.is_unanswered(record.host.endpoint, now - kHeldUp);
  }
  const Standing standing = known->standing();
  if (standing == Standing::kMissing || standing == Standing::kGivenUp) {
    const Time since = known->missing_since.value_or(record.since);
    presume(ruling, *known, since + kSettling, since + patience_.with_one, now);
    // What answers the pings may be a next owner.
    if (record.anchor == kVanished) ruling.challenge_before = since + kSettling;
    ruling.last_call = since + kLastCalls;
  } else if (standing == Standing::kOutlived &&
             (record.fate == VmFate::kDead || now < known->reboot.learned + kOwnReport)) {
    // What was heard just before the news may have come from a VM that runs elsewhere, unannounced.
    const Time doubted_from = std::min(known->reboot.by, now - kPatience + kTick);
    presume(ruling, *known, doubted_from, known->reboot.learned + kLeastAsking, now);
    ruling.last_call = known->reboot.by + kLastCalls;
  } else if (standing == Standing::kDead) {
    rule_on_death(ruling, *known, now);
  }
  return ruling;
}

void Node::rule_on_death(Ruling& ruling, const Directory::Dossier& peer, Time now) const {
  const Time died = peer.record.since;
  const Time fell_silent = std::max(died, peer.silenced);  // as seen from behind a queue
  const bool is_congested = membership_.link.is_congested(std::max(peer.learned, last_held_up_), now);
  ruling.settled_at = peer.learned + kSettling;
  ruling.reset_before = fell_silent + kClockGrain;
  // Its last packets may have come with the news, and a next owner may be answering the pings by now.
  ruling.challenge_before = ruling.settled_at;
  ruling.vacant_since = ruling.last_call = died + kLastCalls;
  ruling.is_delivering = peer.is_delivering(now) && !membership_.silence_of(peer.record.host.endpoint);
  if (ruling.is_delivering) ruling.settled_at = std::max(ruling.settled_at, now + kHeartbeat);
  if (!peer.is_spent && peer.remains != SocketQuery::State::kNothingRemains)
    ruling.answered_until =
        is_congested ? kNever : membership_.answered_until(peer.record.host.endpoint, now);
  ruling.remains = peer.is_spent ? std::min(peer.remains, SocketQuery::State::kLinkRemains) : peer.remains;
  ruling.on_strangers = membership_.worst_presumption();
  ruling.successor_from = fell_silent + kLastWords;
  ruling.rests_on_asking = peer.heard >= ruling.successor_from;
  const Time due = std::clamp(peer.learned + kRepeats, died + kAwaitingOwner, died + kAwaitingOwnerAtMost);
  // A longer patience is for failing hosts, one of which may have an unannounced next owner.
  const Time patience = ruling.on_strangers == Presumption::kNone ? kPatience : patience_.with_one;
  ruling.doubted_from = std::max({died + kLastWords, peer.learned + kSettling, now - patience});
  // What has spoken since the death is its kernel, or a next owner on any host.
  const bool is_queued =
      peer.heard >= ruling.reset_before && may_be_queued(peer, ruling.reset_before, true, now);
  // A standby's connections may be older than the death, so their silence says nothing while it is unheard.
  if (is_queued && ruling.rests_on_asking && peer.heard < now - kPressingAt) ruling.answered_until = kNever;
  // Nor while its announcement may be on its way from a host that lives and is slow to be reached.
  if (now < due && membership_.is_any_behind(died, now)) ruling.answered_until = kNever;
  const bool overdue = now >= std::max(due, ruling.settled_at + kLeastAsking) && !is_congested && !is_queued;
  ruling.presumption = overdue ? Presumption::kLost : Presumption::kInDoubt;
}

Ruling Node::consult(const AddressKey& peer, Time heard, const LocalVm& vm, Time now) {
  // One of another tenant only stands in for the peer, which is followed under every tenant.
  if (!takes_all_ && (vm.resident.keys.empty() || vm.resident.keys[0].tenant == peer.tenant))
    follow(peer, now, vm.resident.incarnation, directory_.find(peer) == nullptr);
  if (!vm.departed) {
    sighted(peer, heard);
    return reviewed_ruling(peer, now, vm.silence_from);
  }
  // What a VM hears after it has left says nothing of what this host can reach. The reverse holds too, once
  // another host has announced the VM, or if this host is the one that is cut off.
  const bool has_arrived = std::ranges::any_of(vm.resident.keys, [&](const AddressKey& key) {
    const AddressRecord* known = directory_.find(key);
    return known != nullptr && known->host.boot != self_.boot;
  });
  const bool out_of_sight = has_arrived || membership_.reachable().empty();
  Ruling result = reviewed_ruling(peer, now, out_of_sight ? kForever : vm.silence_from);
  result.needs_link = true;
  // It may be frozen, and so unable to ask whether a dead VM still delivers or has a next owner. Its new host
  // will ask. But an evacuation can take minutes, and nothing else ends the connections to one that vanished.
  if (result.presumption == Presumption::kLost && directory_.find(peer)->fate == VmFate::kDead &&
      (has_arrived || directory_.find(peer)->anchor != kVanished))
    result.presumption = Presumption::kInDoubt;
  return result;
}

// Sockets are at stake, so a verdict on the peer's host counts only while it is fresh, and is kept so.
Ruling Node::reviewed_ruling(const AddressKey& peer, Time now, Time silence_from) {
  const Ruling result = ruling(peer, now, silence_from);
  const Directory::Dossier* known = directory_.dossier(peer);
  const bool has_spoken = result.vacant_since != kNever && known->heard >= result.reset_before;
  if (has_spoken ? known->heard < now - kHeldUp
                 : result.rests_on_asking && std::max(known->heard, result.doubted_from) < now - kHeldUp)
    seeking_until_ = now + kPressingAt;
  if (result.presumption == Presumption::kNone || known->record.fate != VmFate::kRunning) return result;
  const Endpoint& host = known->record.host.endpoint;
  const auto silence = membership_.silence_of(host);
  const bool is_stale = silence && !silence->is_fresh;
  if (known->heard < now - kPressingAt && silence_from != kForever) {
    const bool is_settled = result.presumption == Presumption::kLost && !is_stale;
    membership_.review(host, now + (is_settled ? kReviewAfterReset : kReview));
  }
  return is_stale ? ruling(peer, now, kForever) : result;
}

// The peer is lost from `due` on, unless it has been heard since `doubted_from` and lately.
void Node::presume(Ruling& ruling, const Directory::Dossier& peer, Time doubted_from, Time due,
                   Time now) const {
  if (ruling.presumption == Presumption::kLost) return;
  ruling.doubted_from = std::max(doubted_from, now - patience_with(peer.record.host.endpoint) + kTick);
  ruling.rests_on_asking = may_be_elsewhere(peer);
  const bool lost = now >= due && peer.heard < ruling.doubted_from &&
                    !may_be_queued(peer, doubted_from, ruling.rests_on_asking, now);
  ruling.presumption = lost ? Presumption::kLost : Presumption::kInDoubt;
}

// Its answers may be in this host's queue. If it may be on any host, they and the news of it may be in that
// host's.
bool Node::may_be_queued(const Directory::Dossier& peer, Time doubted_from, bool anywhere, Time now) const {
  const Time asked = std::max({doubted_from, peer.heard + kPressingAt, peer.learned});
  const Time last_chance = std::max(asked, std::max(doubted_from, peer.heard) + kShortCut);
  return membership_.link.is_congested(asked, now) ||
         (anywhere && membership_.is_any_behind(last_chance, now));
}

// It may have left the host that its record names, or has been heard well after that host was.
bool Node::may_be_elsewhere(const Directory::Dossier& peer) const {
  return peer.departed || peer.is_adrift() ||
         (peer.record.host.endpoint != self_.endpoint &&
          peer.heard > membership_.last_heard(peer.record.host.endpoint) + kPressingAt);
}

void Node::rule_on_silence(Ruling& ruling, const Directory::Dossier& peer, Time silence_from,
                           Time now) const {
  const Endpoint& host = peer.record.host.endpoint;
  if (const auto silence = membership_.silence_of(host)) {
    const Time patience = patience_with(host);
    const Time due = silence->began + patience - kTick / 2;
    // With a long patience, the VMs are left alone until the end of it is near.
    if (now < due - kPatience && peer.heard < silence->began - patience) return;
    // If everybody has just been asked, the VM's own questions are enough to find a partition that has
    // healed.
    const Time needed = silence_from - (silence->is_fresh ? 2 * kTick : 0ms);
    const bool confirmed = silence->confirmed >= std::max(needed, peers_.at(host).silence_from);
    presume(ruling, peer, kNever, confirmed ? due : kForever, now);
  } else if (membership_.pressed(host)) {
    presume(ruling, peer, kNever, kForever, now);
  }
}

}  // namespace nearwire::fleet
