#include "agent/broker/parties.hpp"

namespace nearwire::agent {

Parties::Parties(asio::io_context& loop, const to_local::Line& local, const Quotas& quotas,
                 RunningTotals& totals, const AddressBook& addresses, std::chrono::seconds probe_interval,
                 const LeaseSigner& signer)
    : local_(local),
      channels_(loop, quotas.memory, totals, local, probe_interval, signer,
                [this](Party& party, const wire::Offer& message) { pairing_.restore(party, message); }),
      pairing_(loop, local, channels_, policy_, addresses),
      meetings_(loop, channels_, policy_) {}

Party* Parties::find(SessionId session) const {
  const auto found = parties_.find(session);
  return found == parties_.end() ? nullptr : found->second.get();
}

// If the VM is not here, the session has been dismissed since.
void Parties::hear(const to_broker::Began& message, Vm& vm) {
  if (!vm.is_here()) return;
  if (parties_.empty()) local_(to_local::WatchNetworks{true});
  Party& party =
      *(parties_[message.session] = std::make_shared<Party>(message.session, vm, message.pid, local_));
  vm.parties.insert(&party);
  if (vm.is_kept_on_tcp(policy_)) local_(to_local::KeepOnTcp{party.session, true});
}

void Parties::hear(const to_broker::Said& message, Party& party) {
  if (const auto* offer = std::get_if<wire::Offer>(&message.message)) return pairing_.offer(party, *offer);
  if (const auto* mapped = std::get_if<wire::Mapped>(&message.message))
    return channels_.mapped(party, *mapped);
  if (const auto* grow = std::get_if<wire::Grow>(&message.message)) return channels_.grow(party, *grow);
  if (const auto* widen = std::get_if<wire::Widen>(&message.message)) return channels_.widen(party, *widen);
  channels_.probe(party, std::get<wire::Probe>(message.message));
}

void Parties::hear(const to_broker::Ended& message, Party& party) {
  party.has_died = message.has_died;
  party.has_exited = message.has_exited;
  end(party);
  local_(to_local::HangUp{message.session});
}

// Recovery sends it before anything can end its sessions. A guest can call a channel with itself what it
// likes, and must not pass for another process by that. So all its channels must give it one name.
void Parties::hear(to_broker::Found message) {
  HeldChannel::Desks desks;
  bool has_two_names = false;
  for (const int side : {0, 1}) {
    for (const auto& [session, name, lane] : message.desks[side]) {
      Party* const party = find(session);
      if (party != nullptr && party->name == 0) party->name = name;
      has_two_names |= party != nullptr && name != 0 && party->name != name;
      desks[side].push_back({party, session, name, lane});
    }
  }
  channels_.adopt(message.name, std::move(message.file), std::move(desks));
  if (has_two_names || (message.name.is_wide && !policy_.wide_families))
    channels_.seal_if([&](const HeldChannel& each) { return each.id() == message.name.id; });
}

void Parties::end(Party& party) {
  channels_.seal_all_of(party);
  pairing_.forget(party);
  meetings_.forget(party);
  party.vm.parties.erase(&party);
  parties_.erase(SessionId(party.session));
  if (parties_.empty()) local_(to_local::WatchNetworks{false});
}

void Parties::dismiss(Vm& vm) {
  while (!vm.parties.empty()) end(**vm.parties.begin());
  if (vm.is_away() && vm.supplier != nullptr) channels_.note_departure(vm);
  local_(to_local::Dismiss{vm.id});
}

void Parties::enforce(Policy policy) {
  policy_ = std::move(policy);
  channels_.set_wide_families(policy_.wide_families);
  local_(to_local::KeepPorts{policy_.ports, policy_.first_exchange});
  for (const auto& [session, party] : parties_)
    local_(to_local::KeepOnTcp{session, party->vm.is_kept_on_tcp(policy_)});
  seal_forbidden();
  pairing_.retry_all();
}

void Parties::seal_forbidden() {
  channels_.forbid([this](const HeldChannel& link) {
    return link.vm(0).is_kept_on_tcp(policy_) || link.vm(1).is_kept_on_tcp(policy_) ||
           link.carries_any_of(policy_.ports);
  });
}

}  // namespace nearwire::agent
