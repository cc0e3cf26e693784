#include "agent/qemu/stays.hpp"

#include "agent/reports/causes.hpp"
#include "base/netns.hpp"

namespace nearwire::agent::qemu {

struct Stays::Firewall {
  base::Descriptor netns = base::current_netns();
  sockets::Conntrack table{netns.get()};

  void translate(to_broker::Finding& finding) try {
    const sockets::Flow flow{sockets::Endpoint::from(finding.offer.local),
                             sockets::Endpoint::from(finding.offer.remote)};
    finding.in_host = table.find(finding.in_vm ? finding.in_vm->beyond : flow);
  } catch (const std::exception&) {
    finding.is_examined = false;
  }

  std::chrono::seconds timeout() try {
    return table.idle_timeout().value_or(std::chrono::seconds::max());
  } catch (const std::exception&) {
    return std::chrono::seconds::max();
  }
};

Stays::Stays(Rota& rota, RunningTotals& totals, Handlers handlers)
    : rota_(rota), totals_(totals), handlers_(std::move(handlers)), firewall_errands_(rota.loop()) {}

void Stays::begin(const std::shared_ptr<Machine>& machine, base::Descriptor port) {
  if (!firewall_) firewall_ = std::make_shared<Firewall>();
  do {
    count_ = count_ % RemoteLocal::kMostNumbers + 1;
  } while (heard_.contains(count_));
  const std::weak_ptr weak = machine;
  RemoteLocal::Handlers handlers{std::bind_front(&Stays::tell_broker, this),
                                 [this, weak](const RemoteLocal::News& news) { hear(weak.lock(), news); },
                                 [this, weak](RemoteLocal::End how) {
                                   end(*weak.lock());
                                   handlers_.lost(weak.lock(), how);
                                 }};
  machine->local = std::make_unique<RemoteLocal>(rota_, count_, machine->id, machine->name(), std::move(port),
                                                 std::move(handlers));
  heard_[machine->stay = count_] = machine.get();
  if (machine->record.restore != 0) machine->local->tell(serial::Restored{machine->record.restore});
  regions_.add(machine);
  machine->local->tell(to_local::OpenDoor{machine->id});
  machine->local->tell(fleet::RemoteNews{.left_by = fleet::kForever});  // it may have missed rulings
}

void Stays::end(Machine& machine, bool has_died) {
  if (!machine.local) return;
  regions_.remove(machine);
  heard_.erase(machine.stay);
  std::exchange(machine.local, nullptr)->end_sessions(has_died);
}

void Stays::hear(const std::shared_ptr<Machine>& machine, const RemoteLocal::News& news) {
  const auto take = [&]<typename News>(const News& one) {
    if constexpr (std::is_same_v<News, serial::Counted>) {
      totals_.add_bytes(machine->name(), one.on_rings, one.on_tcp);
      totals_.add_tcp_by_cause(machine->name(), static_cast<size_t>(Cause::kUnseen), one.on_tcp);
    } else if constexpr (std::is_same_v<News, serial::Firewall>) {
      machine->firewall_timeout = std::chrono::seconds(one.timeout);
    } else if constexpr (std::is_same_v<News, serial::Booted>) {
      handlers_.booted(machine, one.boot);
    } else if constexpr (std::is_same_v<News, serial::Consult>) {
      machine->local->tell(machine->check.answer(one));
    } else if constexpr (std::is_same_v<News, serial::Relay>) {
      machine->check.pass_on(one);
    } else {
      regions_.hear(one, machine);
    }
  };
  std::visit(take, news);
}

void Stays::add_timeouts(to_broker::Firewalls& answer) {
  if (heard_.empty()) return;
  for (const auto& [stay, machine] : heard_) {
    const auto own = machine->firewall_timeout;
    const auto timeout = own.count() == 0 ? hosts_timeout_ : std::min(own, hosts_timeout_);
    if (timeout != std::chrono::seconds::max()) answer.timeouts[machine->id] = timeout;
  }
  firewall_errands_.add(
      [firewall = firewall_] { return firewall->timeout(); },
      [this](std::future<std::chrono::seconds> timeout) { hosts_timeout_ = timeout.get(); });
}

void Stays::tell_broker(to_broker::Message message) {
  auto* const examined = std::get_if<to_broker::Examined>(&message);
  if (examined == nullptr) return handlers_.broker(std::move(message));
  auto job = [firewall = firewall_, answer = std::move(*examined)]() mutable {
    for (to_broker::Finding& finding : answer.findings) firewall->translate(finding);
    return std::move(answer);
  };
  firewall_errands_.add(std::move(job),
                        [this](std::future<to_broker::Examined> answer) { handlers_.broker(answer.get()); });
}

bool Stays::route(to_local::Message& message) {
  const auto carry_to = [&](uint32_t stay) {
    if (const auto found = heard_.find(stay); found != heard_.end())
      found->second->local->hear(std::move(message));
    return stay != 0;
  };
  const auto carry_by = [&](auto id) { return carry_to(RemoteLocal::origin_of(static_cast<uint64_t>(id))); };
  const auto choose = [&]<typename Message>(const Message& one) {
    if constexpr (std::is_same_v<Message, to_local::Arrival> || std::is_same_v<Message, to_local::EndSeal>) {
      for (const auto& [stay, machine] : heard_) machine->local->hear(one);
    } else if constexpr (requires { one.session; }) {
      return carry_by(one.session);
    } else if constexpr (requires { one.vm; }) {
      for (const auto& [stay, machine] : heard_) {
        if (machine->id == one.vm) return carry_to(stay);
      }
    }
    return false;
  };
  return std::visit(choose, message);
}

}  // namespace nearwire::agent::qemu
