#include "libvirt/commands.hpp"

#include "base/error.hpp"
#include "libvirt/domain.hpp"
#include "sockets/flow.hpp"

namespace nearwire::libvirt {
namespace {

using nlohmann::json;

constexpr unsigned kUsualPeers = 7;

Domain running_domain(const std::string& name) {
  Domain domain = Domain::named(name);
  if (!domain.is_running()) base::fail("{} is not running", name);
  if (!domain.is_prepared()) {
    base::fail("{} was started without Nearwire: run `nearwire libvirt prepare`, shut it down and start it",
               name);
  }
  return domain;
}

// Throws only once the departure has been called off.
void depart_and(const Domain& domain, const Agent& agent, std::chrono::seconds within,
                const std::function<void()>& leave) {
  const json vm{{"name", domain.name()}};
  // Calling off a second move would cancel the first.
  if (agent("machine", vm).at("stage") == "departed")
    base::fail("{0} has departed already. `nearwire vm arrive {0}` calls that off", domain.name());
  hold_interruptions();
  try {
    domain.store_departure(agent("depart", {{"name", domain.name()}, {"seconds", within.count()}}));
    leave();
  } catch (const std::runtime_error& cause) {
    try {
      agent("arrive", vm);
    } catch (const std::runtime_error& error) {
      base::fail("{0}. If {1} still runs here, run `nearwire vm arrive {1}`, which has failed once: {2}",
                 cause.what(), domain.name(), error.what());
    }
    base::fail("{} stays here: {}", domain.name(), cause.what());
  }
}

}  // namespace

std::string prepare(const std::string& name, const Preparation& wanted) {
  // Without its passwords, the new definition would lose them.
  Domain domain =
      Domain::named(name, wanted.applies ? Words{"--inactive", "--security-info"} : Words{"--inactive"});
  const std::string before = Domain::named(name, {"--inactive"}).text();
  if (wanted.undoes) {
    domain.undo_preparation();
  } else {
    control::VmSpec vm = domain.vm();
    if (!wanted.addresses.empty() || domain.is_copy()) vm.addresses = wanted.addresses;
    if (vm.addresses.empty()) base::fail("give the addresses of {} with --address", name);
    for (std::string& address : vm.addresses) address = sockets::Address::parse(address).text();
    vm.tenant = wanted.tenant.value_or(vm.tenant);
    const size_t ports = domain.root_ports().size();
    domain.prepare(vm, 1 + wanted.peers.value_or(ports > 1 ? ports - 1 : kUsualPeers));
  }
  if (!wanted.applies) return difference(before, domain.text());
  virsh({"define", "/proc/self/fd/0"}, domain.text());
  return difference(before, Domain::named(name, {"--inactive"}).text());
}

// The definition's addresses may be newer than the run's.
void add(const std::string& name, const Agent& agent) {
  const Domain running = running_domain(name);
  const Domain defined = Domain::named(name, {"--inactive"});
  json request = (defined.is_prepared() ? defined : running).vm();
  request["qemu"] = running.monitor();
  if (running.was_restored()) request.update({{"restored", true}, {"departure", running.departure()}});
  agent("add", request);
}

void depart(const std::string& name, const Agent& agent, std::chrono::seconds within) {
  depart_and(running_domain(name), agent, within, [] {});
}

void move(const std::string& name, const Agent& agent, std::chrono::seconds within, const std::string& verb,
          const Words& words) {
  for (const std::string& word : words) {
    if (word == "--postcopy") base::fail("--postcopy cannot be used, since such a move cannot be called off");
    if (word == "--offline") base::fail("--offline moves no running VM: use virsh itself for that");
    if (word.starts_with("--dname")) base::fail("--dname cannot be used, since a VM must keep its name");
  }
  depart_and(running_domain(name), agent, within, [&] { virsh_job(verb, name, words); });
}

}  // namespace nearwire::libvirt
