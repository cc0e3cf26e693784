#include "agent/local/local.hpp"

namespace nearwire::agent {

Local::Local(Rota& rota, RunningTotals& totals, const LeaseSigner& signer, to_broker::Line broker)
    : rota_(rota), totals_(totals), signer_(signer), broker_(std::move(broker)) {}

void Local::hear(to_local::Message message) {
  const auto act_on = [this](auto& one) {
    if constexpr (requires { this->act(one); }) {
      act(one);
    } else if constexpr (requires { one.session; }) {
      if (const auto found = sessions_.find(one.session); found != sessions_.end()) act(one, *found->second);
    } else if (const auto found = sites_.find(one.vm); found != sites_.end()) {
      act(one, *found->second);
    }
  };
  std::visit(act_on, message);
}

void Local::act(to_local::AddVm& message) {
  const VmId vm = message.vm;
  sites_[vm] = std::make_unique<Site>(rota_, std::move(message));
  // A connection from before the watch cannot use its ticket. But a thousand idle VMs would slow a reload.
  constexpr size_t kWatchedAtOnce = 128;
  if (sites_.size() <= kWatchedAtOnce) networks_.add(*sites_[vm]);
}

void Local::act(to_local::DropVm& message) {
  hear(to_local::ShutDoor{message.vm});
  hear(to_local::Dismiss{message.vm});
  networks_.remove(message.vm);
  sites_.erase(message.vm);
}

void Local::act(to_local::TakeDoor& message, Site& site) {
  Door::Handlers handlers{[this, &site](Session::Greeting greeting) { greet(site, std::move(greeting)); },
                          broker_};
  site.door = std::make_shared<Door>(rota_.loop(), site, std::move(handlers), std::move(message.listener));
}

void Local::act(to_local::OpenDoor& /*message*/, Site& site) {
  if (site.door) site.door->open();
}

void Local::act(to_local::ShutDoor& /*message*/, Site& site) {
  if (site.door) std::exchange(site.door, nullptr)->close();
}

void Local::act(to_local::ExpectUnmetGuests& /*message*/, Site& site) {
  site.needs_survey = true;
}

void Local::act(to_local::AskFirewalls& message) {
  std::map<VmId, std::shared_ptr<Network>> networks;
  for (const VmId vm : message.vms) {
    if (const auto found = sites_.find(vm); found != sites_.end())
      networks.emplace(vm, found->second->network);
  }
  examiner_.ask_firewalls(std::move(networks));
}

}  // namespace nearwire::agent
