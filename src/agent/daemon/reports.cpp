#include "agent/daemon/reports.hpp"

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

}  // namespace

json report_figures(const Registry& registry, Guests& guests, const RunningTotals& totals) {
  guests.count();
  Current host{0, static_cast<uint64_t>(guests.channels().resident_bytes_of_ended())};
  std::map<std::string, Current> current;
  for (const auto& [id, link] : guests.channels().all()) {
    const Current own{link->connections(), static_cast<uint64_t>(link->resident_bytes())};
    for (Current* sum : std::set{&host, &current[link->vm(0).spec.name], &current[link->vm(1).spec.name]}) {
      sum->connections += own.connections;
      sum->memory_bytes += own.memory_bytes;
    }
  }
  auto figures = totals.vms();
  json vms = json::array();
  size_t processes = 0;
  for (const auto& [name, member] : registry.members()) {
    const Vm& vm = *member.vm;
    figures.try_emplace(name);
    json& entry = vms.emplace_back(vm.spec);
    entry["state"] = vm.departed ? "departed" : "present";
    entry["destination"] = vm.destination;
    entry["discovered"] = vm.discovered;
    entry["processes"] = guests.sessions_in(vm).size();
    processes += guests.sessions_in(vm).size();
  }
  json vm_totals = json::object();
  json vm_reasons = json::object();
  for (const auto& [name, own] : figures) {
    vm_totals[name] = totals_of(own, current[name]);
    vm_reasons[name] = reasons_of(own);
  }
  const int refusal = sockets::bpf_refusal();
  return {{"totals", totals_of(totals.host(), host)},
          {"vm_totals", std::move(vm_totals)},
          {"tcp_reasons", reasons_of(totals.host())},
          {"vm_tcp_reasons", std::move(vm_reasons)},
          {"vms", std::move(vms)},
          {"channels", guests.channels().all().size()},
          {"offers", guests.pairing().size()},
          {"bpf_refusal", refusal == 0 ? "" : std::generic_category().message(refusal)},
          {"processes", processes}};
}

json report_connections(const Vm& vm, const sockets::Traffic& traffic, Explainer& explainer) {
  json connections = json::array();
  const std::unordered_set<uint64_t> leased = explainer.leased_sockets(vm);
  for (const sockets::Traffic::Connection& socket : traffic.connections) {
    if (connections.size() == control::kMostListedConnections) break;
    const Account* given = explainer.account_of(vm, {socket.cookie, socket.inode});
    const Account account = given != nullptr ? *given : Account{};
    const bool on_rings = account.cause == Cause::kOnRings && leased.contains(socket.cookie);
    const Explanation why = on_rings ? Explanation{Cause::kOnRings} : explainer.explain_tcp(vm.spec, socket);
    const std::string reason = (why.lies_with_peer ? "peer: " : "") + std::string(text_of(why.cause).words);
    connections.push_back({{"vm", vm.spec.name},
                           {"pid", account.pid},
                           {"descriptor", account.descriptor},
                           {"cookie", socket.cookie},
                           {"local", socket.flow.local.text()},
                           {"remote", socket.flow.remote.text()},
                           {"path", on_rings ? "shm" : "tcp"},
                           {"reason", on_rings ? "" : reason},
                           {"reason_code", on_rings ? "" : text_of(why.cause).code},
                           {"shm_sent", account.ring_sent},
                           {"shm_received", account.ring_received},
                           {"tcp_sent", socket.sent},
                           {"tcp_received", socket.received}});
  }
  return connections;
}

}  // namespace nearwire::agent
