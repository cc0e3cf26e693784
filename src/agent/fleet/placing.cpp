// How a Node finds out where VMs are, when the hosts that have them cannot say.
#include <algorithm>

#include "agent/fleet/node.hpp"

namespace nearwire::fleet {

// A host that is heard only through its VMs may be dead, and those VMs may have left it unbeknown to this
// agent.
void Node::check_placings(const Membership::ProbeRound& round, Time now) {
  while (!indirect_news_.empty() && now - indirect_news_.front().first > kFreshNews)
    indirect_news_.pop_front();
  if (round.inquiries.empty()) return;
  Message placing;
  for (const auto& [host, keys] : sighted_vms_) {
    for (const AddressKey& key : keys) {
      const Directory::Dossier* vm = directory_.dossier(key);
      if (vm != nullptr && vm->record.host.endpoint == host && !vm->departed && may_be_elsewhere(*vm))
        placing.sightings.push_back({key, vm->record.version});
    }
  }
  std::ranges::shuffle(placing.sightings, random_);
  placing.sightings.resize(std::min(placing.sightings.size(), kSightingsPerMessage));
  const Endpoint& witness =
      std::next(round.inquiries.begin(), static_cast<ptrdiff_t>(random_() % round.inquiries.size()))->first;
  if (!placing.sightings.empty()) send(DatagramKind::kPlacing, witness, now, std::move(placing));
}

// If only the agent of a host that does not answer is cut off, its VMs can answer for it.
void Node::seek(Time now) {
  membership_.review_recent(seeking_until_, now);
  if (now < next_seeking_sweep_) return;
  next_seeking_sweep_ = now + kHeartbeat + kTick / 2;
  add_vms_of(membership_.unanswered_since(now - kPressingAt - kHeartbeat), effects_.changes.suspect);
}

void Node::correct_placings(const Incoming& placing, Time now) {
  std::vector<const Directory::Dossier*> newer;
  for (const VmSighting& theirs : placing.message.sightings) {
    const Directory::Dossier* vm = directory_.dossier(theirs.key);
    if (vm == nullptr || vm->record.version < theirs.version) continue;
    if (vm->record.version > theirs.version || vm->departed) newer.push_back(vm);
  }
  send_records(newer, placing.message.from, now);
}

// Datagrams are forwarded only once. A host that is further off asks its witness about their sender in each
// round.
void Node::pass_on_late_news(const std::vector<Endpoint>& hosts, const Endpoint& to, Time now) {
  std::vector<const Directory::Dossier*> news;
  for (const auto& [learned, key] : indirect_news_) {
    const Directory::Dossier* vm = directory_.dossier(key);
    if (vm != nullptr && std::ranges::count(hosts, vm->record.host.endpoint) != 0 &&
        news.size() < kRecordsPerMessage)
      news.push_back(vm);
  }
  send_records(news, to, now);
}

void Node::send_records(const Directory::Dossiers& vms, const Endpoint& to, Time now) {
  Message message;
  for (const Directory::Dossier* vm : vms) {
    vm->add_records(message.records);
    if (message.records.size() + Directory::Dossier::kMostRecords > kRecordsPerMessage)
      send(DatagramKind::kRecords, to, now, std::exchange(message, {}));
  }
  if (!message.records.empty()) send(DatagramKind::kRecords, to, now, std::move(message));
}

}  // namespace nearwire::fleet
