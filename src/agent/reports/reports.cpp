#include "agent/reports/reports.hpp"

#include <numeric>

#include "sockets/sequences.hpp"

namespace nearwire::agent {
namespace {

using nlohmann::json;

struct Current {
  uint64_t connections = 0;
  uint64_t memory_bytes = 0;
};

static_assert(kCauses.size() <= Figures::kMostCauses);

json totals_of(const Figures& figures, const Current& current) {
  const auto& by_cause = figures.tcp_bytes_by_cause;
  const uint64_t remote = by_cause[static_cast<size_t>(Cause::kRemote)];
  const uint64_t unseen = by_cause[static_cast<size_t>(Cause::kUnseen)];
  return {{"shm_bytes", figures.shm_bytes},
          {"tcp_bytes", figures.tcp_bytes},
          {"local_tcp_bytes", std::reduce(by_cause.begin(), by_cause.end()) - remote - unseen},
          {"remote_tcp_bytes", remote},
          {"unseen_tcp_bytes", unseen},
          {"spin_nanoseconds", figures.spin_nanoseconds},
          {"paired_connections", figures.paired_connections},
          {"shm_connections", current.connections},
          {"shm_memory_bytes", current.memory_bytes}};
}

// The parts of local_tcp_bytes that are not zero.
json reasons_of(const Figures& figures) {
  json reasons = json::object();
  for (const CauseText& text : kCauses) {
    const uint64_t bytes = figures.tcp_bytes_by_cause.at(static_cast<size_t>(text.cause));
    if (bytes > 0 && text.cause != Cause::kRemote && text.cause != Cause::kUnseen)
      reasons[std::string(text.code)] = bytes;
  }
  return reasons;
}

// What the loop knew at one moment.
struct Snapshot {
  struct Member {
    control::VmSpec spec;
    bool is_away;
    std::string destination;
    bool discovered;
    size_t processes;
    std::set<std::string> aliases;
  };
  struct Channel {
    std::weak_ptr<const ChannelFile> file;
    uint32_t slots;
    std::array<Current*, 2> vms;
  };

  Figures host;
  std::map<std::string, Figures> figures;
  size_t offers;
  std::vector<Member> vms{};
  std::map<std::string, Current> current{};
  std::vector<Channel> channels{};
  std::vector<std::weak_ptr<const ChannelFile>> ended{};
};

Current measure_channels(Snapshot& snapshot) {
  Current host;
  for (const auto& ended : snapshot.ended) {
    if (const auto file = ended.lock()) host.memory_bytes += file->mapped_resident_bytes();
  }
  for (const Snapshot::Channel& channel : snapshot.channels) {
    const auto file = channel.file.lock();
    if (!file) continue;
    const Current own{file->connections(channel.slots), static_cast<uint64_t>(file->mapped_resident_bytes())};
    for (Current* sum : std::set{&host, channel.vms[0], channel.vms[1]}) {
      sum->connections += own.connections;
      sum->memory_bytes += own.memory_bytes;
    }
  }
  return host;
}

json figures_of(Snapshot& snapshot) {
  const Current host = measure_channels(snapshot);
  json vms = json::array();
  size_t processes = 0;
  for (const Snapshot::Member& vm : snapshot.vms) {
    snapshot.figures.try_emplace(vm.spec.name);
    json& entry = vms.emplace_back(vm.spec);
    entry["state"] = vm.is_away ? "departed" : "present";
    entry["destination"] = vm.destination;
    entry["discovered"] = vm.discovered;
    entry["aliases"] = vm.aliases;
    entry["processes"] = vm.processes;
    processes += vm.processes;
  }
  json vm_totals = json::object();
  json vm_reasons = json::object();
  for (const auto& [name, own] : snapshot.figures) {
    vm_totals[name] = totals_of(own, snapshot.current[name]);
    vm_reasons[name] = reasons_of(own);
  }
  const int refusal = sockets::bpf_refusal();
  return {{"totals", totals_of(snapshot.host, host)},
          {"vm_totals", std::move(vm_totals)},
          {"tcp_reasons", reasons_of(snapshot.host)},
          {"vm_tcp_reasons", std::move(vm_reasons)},
          {"vms", std::move(vms)},
          {"channels", snapshot.channels.size()},
          {"offers", snapshot.offers},
          {"bpf_refusal", refusal == 0 ? "" : std::generic_category().message(refusal)},
          {"processes", processes}};
}

}  // namespace

std::function<json()> report_figures(const Broker& broker, const RunningTotals& totals) {
  const auto snapshot =
      std::make_shared<Snapshot>(Snapshot{totals.host(), totals.vms(), broker.parties.pairing().size()});
  std::unordered_map<const Vm*, Current*> currents;
  for (const auto& [name, vm] : broker.registry.members()) {
    snapshot->vms.push_back(
        {vm->spec, vm->is_away(), vm->destination, vm->discovered, vm->parties.size(), vm->aliases()});
    currents[vm] = &snapshot->current[name];
  }
  const ChannelTable& channels = broker.parties.channels();
  snapshot->channels.reserve(channels.all().size());
  for (const auto& [id, link] : channels.all()) {
    snapshot->channels.push_back(
        {link->file(), link->slots(), {currents.at(&link->vm(0)), currents.at(&link->vm(1))}});
  }
  for (const HeldChannel* ended : channels.ended()) snapshot->ended.push_back(ended->file());
  return [snapshot] { return figures_of(*snapshot); };
}

std::string report_connections(const std::string& vm, const std::vector<ListedConnection>& listed) {
  std::string connections;
  json entry;  // one for all, since making its fields costs more than printing them
  for (const auto& [socket, account, why] : listed) {
    const bool on_rings = why.cause == Cause::kOnRings;
    std::string reason = (why.lies_with_peer ? "peer: " : "") + std::string(text_of(why.cause).words);
    if (!why.lies_with_peer && why.cause == account.cause && !account.detail.empty())
      reason.append(": ").append(account.detail);
    entry["vm"] = vm;
    entry["pid"] = account.pid;
    entry["descriptor"] = account.descriptor;
    entry["cookie"] = socket.cookie;
    entry["inode"] = socket.inode;
    entry["local"] = socket.flow.local.text();
    entry["remote"] = socket.flow.remote.text();
    entry["path"] = on_rings ? "shm" : "tcp";
    entry["reason"] = on_rings ? "" : reason;
    entry["reason_code"] = on_rings ? "" : text_of(why.cause).code;
    entry["shm_sent"] = account.ring_sent;
    entry["shm_received"] = account.ring_received;
    entry["tcp_sent"] = socket.sent;
    entry["tcp_received"] = socket.received;
    if (!connections.empty()) connections += ',';
    connections += entry.dump(-1, ' ', false, json::error_handler_t::replace);
  }
  return '[' + connections + ']';
}

}  // namespace nearwire::agent
