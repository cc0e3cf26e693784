#include "agent/local/local.hpp"

#include <sys/stat.h>

#include "base/log.hpp"
#include "base/readiness.hpp"

namespace nearwire::agent {
namespace {

void shut(std::shared_ptr<Door>& door, bool is_departing) {
  if (door) std::exchange(door, nullptr)->close(is_departing);
}

// A forked child may have unread bytes, and has no session. Ids wrap around.
std::vector<pid_t> processes_born_since(pid_t task, const Netns& netns) {
  std::vector<pid_t> born;
  const std::vector<Numbered> all = all_processes();
  const auto span = static_cast<uint32_t>(newest_task() - task);
  for (const Numbered& each : all) {
    const auto found =
        static_cast<uint32_t>(each.number - task - 1) < span ? locate(each.number) : std::nullopt;
    if (found && found->netns == netns.inode) born.push_back(each.number);
  }
  return born;
}

}  // namespace

Local::Local(Rota& rota, RunningTotals& totals, const LeaseSigner& signer, const std::filesystem::path& notes,
             to_broker::Line broker)
    : rota_(rota), totals_(totals), signer_(signer), broker_(std::move(broker)), hand_backs_(notes) {}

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
  networks_.add(*sites_[vm]);
}

void Local::act(to_local::DropVm& message) {
  hear(to_local::ShutDoors{message.vm, false});
  hear(to_local::Dismiss{message.vm});
  networks_.remove(message.vm);
  sites_.erase(message.vm);
}

// Those that both doors have.
Door::Handlers Local::handlers_for(Site& site) {
  return {{},
          std::bind_front(&sockets::HandBackService::submit, &hand_backs_),
          [this, &site](Door::Taker taker) { note_taking(site, std::move(taker)); },
          [this, vm = site.id](const wire::Unread& unread) {
            broker_(to_broker::Unread{vm, unread});
          }};
}

void Local::act(to_local::TakeDoor& message, Site& site) {
  Door::Handlers handlers = handlers_for(site);
  handlers.greet = [this, &site](Session::Greeting greeting) { greet(site, std::move(greeting)); };
  site.door =
      std::make_shared<Door>(rota_.loop(), site, std::move(handlers), std::move(message.listener), false);
}

void Local::act(to_local::OpenDoor& /*message*/, Site& site) {
  if (site.door) site.door->open();
}

void Local::act(to_local::OpenPartingDoor& message, Site& site) try {
  if (site.parting_door) return;
  site.parting_door =
      std::make_shared<Door>(rota_.loop(), site, handlers_for(site),
                             site.netns->listen(wire::kPartingAddress, site.name), message.has_departed);
  site.parting_door->open();
} catch (const std::runtime_error& error) {
  // As a rule an earlier host of the VM still has the address, and does the same work.
  log::debug("no_parting_door", {{"vm", site.name}, {"error", error.what()}});
}

void Local::act(to_local::ShutDoors& message, Site& site) {
  shut(site.door, message.is_departing);
  if (!message.keeps_parting_door) shut(site.parting_door, message.is_departing);
}

// The taker is answered only once the broker can no longer give the socket a slot.
void Local::note_taking(Site& site, Door::Taker taker) {
  to_broker::Taking taking{++numbers_, {}, taker.holders_descriptor};
  struct stat taken {};
  // Only a socket has a cookie. Asking any other kind of file for its inode could block for ever.
  if (socket_option<uint64_t>(taker.socket.get(), SO_COOKIE) != UINT64_MAX &&
      fstat(taker.socket.get(), &taken) == 0) {
    for (const auto& session : site.sessions) {
      const auto held = session->process().socket_at(taker.holders_descriptor);
      if (held && held->inode == taken.st_ino) taking.holders.push_back(session->id());
    }
  }
  auto answer = [taker = std::move(taker)](const std::vector<DeviceChannel>& in_devices) {
    answer_taker(taker.connection.get(), taker.socket.get(), taker.holder.get(), taker.holders_descriptor,
                 taker.has_departed, in_devices);
  };
  takings_.emplace(taking.ticket, [this, errands = site.errands, answer = std::move(answer)]() mutable {
    errands.add(std::bind_front(std::move(answer), device_channels()));
  });
  broker_(std::move(taking));
}

void Local::act(to_local::AnswerTaker& message) {
  if (auto taking = takings_.extract(message.ticket)) taking.mapped()();
}

void Local::act(to_local::ExpectUnmetGuests& /*message*/, Site& site) {
  site.may_have_unmet_guests = site.needs_survey = true;
}

void Local::act(to_local::AwaitStragglers& message, Site& site) {
  site.stragglers = std::move(message.pids);
  site.idle_guests.each([&](const Process& idle) { return site.stragglers.push_back(idle.pid()), true; });
  site.newest_known_task = newest_task();
  if (site.may_have_unmet_guests || !site.stragglers.empty()) {
    Residents residents(site.netns->inode);
    residents.update();
    std::set<pid_t> all = residents.tasks();
    all.insert(site.stragglers.begin(), site.stragglers.end());
    site.stragglers.assign(all.begin(), all.end());
  }
  watch_last_straggler(site, false);
  if (!site.stragglers.empty()) broker_(to_broker::Stragglers{site.id, site.stragglers});
}

// The door holds the namespace, and with it the link's name, which the VM's next run may want at once.
void Local::watch_last_straggler(Site& site, bool may_have_heirs) {
  const auto finds_heirs = [&] {
    site.stragglers = processes_born_since(std::exchange(site.newest_known_task, newest_task()), *site.netns);
    if (!site.stragglers.empty()) broker_(to_broker::Stragglers{site.id, site.stragglers});
    return !site.stragglers.empty();
  };
  for (; !site.stragglers.empty() || (may_have_heirs && finds_heirs()); site.stragglers.pop_back()) {
    const Process process(site.stragglers.back());
    const auto found = locate(process.pid());
    base::Descriptor end = found && found->netns == site.netns->inode ? process.pidfd() : base::Descriptor();
    if (!end) continue;
    site.stragglers_end.close();
    site.stragglers_end.assign(end.release());
    return site.stragglers_end.async_wait(asio::posix::descriptor_base::wait_read,
                                          [this, vm = site.id](std::error_code cancelled) {
                                            if (cancelled || !sites_.contains(vm)) return;
                                            Site& same = *sites_.at(vm);
                                            if (base::is_readable(same.stragglers_end.native_handle()))
                                              same.stragglers.pop_back();
                                            watch_last_straggler(same, true);
                                          });
  }
  broker_(to_broker::Stragglers{site.id, {}});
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
