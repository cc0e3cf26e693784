#include "agent/daemon/qemu_commands.hpp"

#include "agent/fleet/message.hpp"
#include "agent/reports/reports.hpp"
#include "control/checkpoint.hpp"
#include "control/fields.hpp"

namespace nearwire::agent {
namespace {

using nlohmann::json;
using qemu::Machine;
using Respond = std::function<void(const std::function<json()>&)>;

json describe(const Machine& machine) {
  json description = machine.record;
  description["incarnation"] = machine.record.vm.incarnation;
  description["regions"] = machine.regions;
  description["has_agent"] = machine.local && machine.local->is_greeted();
  return description;
}

qemu::MachineRecord record_in(const json& request, bool is_incoming) {
  qemu::MachineRecord record{is_incoming ? request.at("departure").at("vm") : request, request.at("qemu")};
  if (is_incoming) record.boot = request["departure"].at("boot");
  if (record.vm.name != request["name"]) base::fail("that departure is of {}", record.vm.name);
  if (!record.monitor.starts_with('/')) base::fail("give the whole path of {}", record.monitor);
  record.libvirt = request.contains("libvirt");
  if (is_incoming) record.restore = request["departure"].value("restore", 0U);
  // A departure names its QEMU and the restore before, so each file gives a number of its own.
  if (!request.value("file", "").empty() || request.contains("restored"))
    record.restore = static_cast<uint32_t>(fleet::hash_of(request.at("departure").dump())) | 1;
  record.vm.pid = 0;
  record.vm.netns.clear();
  return record;
}

Explanation explain(const Broker& broker, const Vm& vm, const serial::Listed::Row& row) {
  const sockets::Address& address = row.socket.translated.remote.address;
  const Vm* const peer = address.is_loopback() ? &vm : broker.addresses.owner(vm.spec.tenant, address);
  const bool is_blocked = vm.blocked.is_blocked(row.socket);
  if (row.pid != 0 && row.reason == wire::Reason::kNone)
    return {is_blocked ? Cause::kBlocked : Cause::kOnRings};
  if (peer == nullptr) return {Cause::kRemote};
  if (peer->supplier != vm.supplier) return {Cause::kOtherKernel};
  if (is_blocked && would_get_rings(cause_of(row.reason))) return {Cause::kBlocked};
  if (row.pid != 0) return {cause_of(row.reason)};
  if (!row.socket.established) return {Cause::kClosing};
  if (row.socket.inode == 0) return {Cause::kNotAccepted};
  return {row.socket.sent + row.socket.received == 0 ? Cause::kUnused : Cause::kNotUnderNearwire};
}

void list_connections(const Machine& machine, const Broker& broker, const Respond& respond) {
  const auto answer = [&broker, id = machine.id, respond](std::optional<qemu::RemoteLocal::Listing> rows) {
    respond([&] {
      const Vm* const vm = broker.registry.find(id);
      if (vm == nullptr || !vm->is_here() || !rows) return json::array();
      const auto leased = Explainer::leased_sockets(broker.parties, *vm);
      std::vector<ListedConnection> listed;
      for (serial::Listed::Row& row : *rows) {
        // An idle process has not seen a seal.
        if (row.reason == wire::Reason::kNone && !leased.contains(row.socket.cookie))
          row.reason = wire::Reason::kLittleTraffic;
        const Account account{row.pid,
                              -1,
                              cause_of(row.reason),
                              row.ring_sent,
                              row.ring_received,
                              row.ring_writes,
                              detail_of(row.reason)};
        listed.push_back({row.socket, account, explain(broker, *vm, row)});
      }
      return json::parse(report_connections(vm->spec.name, listed));
    });
  };
  machine.local&& machine.local->is_greeted() ? machine.local->list(answer) : answer({});
}

}  // namespace

bool obey_for_qemu(qemu::Machines& machines, const Broker& broker, const json& request,
                   const Respond& respond) {
  const json& command = request.at("command");
  const std::string name = request.value("name", "");
  const bool is_own = request.contains("qemu") || command == "machine" || command == "send";
  if (!is_own && !machines.all().contains(name)) return false;
  control::check_fields(request, "string", {"qemu", "uri", "file"});
  if (command == "machine" && request.contains("libvirt") && !machines.all().contains(name))
    base::fail("the agent lacks {0}: run `nearwire libvirt add {0}`", name);
  // Unless libvirt has been told of a domain's devices, it could save one that cannot be restored.
  if ((command == "depart" || command == "remove") && !request.contains("libvirt")) {
    const qemu::MachineRecord& known = machines.named(name)->record;
    if (known.libvirt && (command == "depart" || known.stage != qemu::Stage::kDeparted))
      base::fail("{0} is libvirt's: use `nearwire libvirt depart {0}`, `migrate` or `save`", name);
  }
  const qemu::Transport transport{request.value("uri", ""), request.value("file", "")};
  const std::chrono::seconds wait(request.value("seconds", int64_t{0}));
  if (wait.count() < 0 || wait > control::kLongestMove)
    base::fail("a move may take up to {} seconds", control::kLongestMove.count());
  const auto done = [&machines, &fleet = broker.with.crashes, name, wait, respond](const std::string& error) {
    respond([&] {
      if (!error.empty()) base::fail("{}", error);
      if (wait.count() > 0) fleet.await_restore(name, wait);
      return machines.all().contains(name) ? describe(*machines.named(name)) : json::object();
    });
  };
  if (command == "add") {
    if (!request.contains("qemu")) base::fail("a VM named {} is here already, under QEMU", name);
    qemu::MachineRecord record = record_in(request, false);
    if (request.value("keeps_tenant", false) && machines.all().contains(name))
      record.vm.tenant = machines.named(name)->record.vm.tenant;
    machines.add(record, done);
  } else if (command == "expect") {
    machines.expect(record_in(request, true), request.at("departure").at("regions"), transport, done);
  } else if (command == "depart") {
    machines.depart(name, request.value("to", ""), done);
  } else if (command == "send") {
    machines.send(name, transport, done);
  } else if (command == "arrive" && request.value("netns", "").empty()) {
    machines.arrive(name, done);
  } else if (command == "remove" && !request.contains("container") && !request.contains("as_holder")) {
    machines.remove(name, request.value("crashed", false), request.value("ends_qemu", false), done);
  } else if (command == "machine") {
    respond([&] { return describe(*machines.named(name)); });
  } else if (command == "connections") {
    list_connections(*machines.named(name), broker, respond);
  } else {
    base::fail("{} runs under QEMU, and that command is for namespaces", name);
  }
  return true;
}

}  // namespace nearwire::agent
