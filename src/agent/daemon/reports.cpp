#include "agent/daemon/reports.hpp"

#include <array>
#include <unordered_map>

namespace nearwire::agent {
namespace {

using nlohmann::json;
using wire::Reason;

const char* text_of(Reason reason) {
  switch (reason) {
    case Reason::kNone:
      return "";
    case Reason::kLittleTraffic:
      return "little traffic so far";
    case Reason::kOffered:
      return "peer is on another host, lacks Nearwire or has not offered";
    case Reason::kShared:
      return "another process holds the socket";
    case Reason::kStdio:
      return "used through stdio or descriptors 0 to 2";
    case Reason::kSocketOption:
      return "socket option that needs the kernel";
    case Reason::kClosing:
      return "closing";
    case Reason::kIoUring:
      return "process uses io_uring";
    case Reason::kSeccomp:
      return "process has a seccomp filter";
    case Reason::kDescriptors:
      return "no descriptors to spare";
    case Reason::kRawSystemCalls:
      return "system calls that cannot be redirected";
    case Reason::kBudget:
      return "budget is spent";
    case Reason::kPolicy:
      return "operator's switch";
    case Reason::kUnverified:
      return "address not registered to the VM, or offer not confirmed";
    case Reason::kSpliced:
      return "spliced in bulk";
  }
  return "unknown";
}

struct Current {
  uint64_t connections = 0;
  uint64_t memory_bytes = 0;
};

json totals_of(const Figures& figures, const Current& current) {
  return {{"shm_bytes", figures.shm_bytes},
          {"tcp_bytes", figures.tcp_bytes},
          {"paired_connections", figures.paired_connections},
          {"shm_connections", current.connections},
          {"shm_memory_bytes", current.memory_bytes}};
}

// What a guest says of one socket.
struct Account {
  pid_t pid;
  int descriptor;
  Reason reason;
  uint64_t ring_sent;
  uint64_t ring_received;
};

std::unordered_map<uint64_t, Account> accounts_by_inode(const Vm& vm, const Guests& guests) {
  std::unordered_map<uint64_t, Account> accounts;
  // Guests write the records, and could claim any number.
  size_t records_left = 4 * control::kMostListedConnections;
  for (const auto& session : guests.sessions_in(vm)) {
    const uint32_t records = std::min<size_t>(session->mailbox().socket_limit.load(), records_left);
    records_left -= records;
    const auto of_process = static_cast<Reason>(session->mailbox().reason.load());
    for (const wire::SocketRecord& record : session->socket_records(records)) {
      const int descriptor = record.descriptor.load();
      const auto socket = session->process().socket_at(descriptor);
      if (!socket) continue;
      auto reason = of_process != Reason::kNone ? of_process : static_cast<Reason>(record.reason.load());
      if (guests.pairing().is_held_by_policy(*session, descriptor)) reason = Reason::kPolicy;
      const Account account{session->process().pid(), descriptor, reason, record.ring_sent.load(),
                            record.ring_received.load()};
      const auto [entry, is_new] = accounts.emplace(socket->inode, account);
      if (!is_new && reason == Reason::kNone) entry->second = account;
    }
  }
  return accounts;
}

}  // namespace

json report_figures(const Registry& registry, Guests& guests, const RunningTotals& totals) {
  guests.count();
  Current host;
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
  for (const auto& [name, own] : figures) vm_totals[name] = totals_of(own, current[name]);
  return {{"totals", totals_of(totals.host(), host)},
          {"vm_totals", std::move(vm_totals)},
          {"vms", std::move(vms)},
          {"channels", guests.channels().all().size()},
          {"offers", guests.pairing().size()},
          {"processes", processes}};
}

json report_connections(const Vm& vm, const Guests& guests, const std::vector<TcpTable::Socket>& sockets) {
  const auto accounts = accounts_by_inode(vm, guests);
  json connections = json::array();
  for (const TcpTable::Socket& socket : sockets) {
    if (connections.size() == control::kMostListedConnections) break;
    const auto found = accounts.find(socket.inode);
    const Account account = found != accounts.end() ? found->second : Account{0, -1, Reason::kNone, 0, 0};
    const bool on_rings = found != accounts.end() && account.reason == Reason::kNone;
    const char* reason = text_of(account.reason);
    if (found == accounts.end()) {
      reason = !socket.established ? "opening or closing"
               : socket.inode == 0 ? "not accepted yet"
                                   : "process is not under Nearwire, or has written nothing yet";
    }
    connections.push_back({{"vm", vm.spec.name},
                           {"pid", account.pid},
                           {"descriptor", account.descriptor},
                           {"cookie", socket.cookie},
                           {"local", socket.flow.local.text()},
                           {"remote", socket.flow.remote.text()},
                           {"path", on_rings ? "shm" : "tcp"},
                           {"reason", reason},
                           {"shm_sent", account.ring_sent},
                           {"shm_received", account.ring_received},
                           {"tcp_sent", socket.sent},
                           {"tcp_received", socket.received}});
  }
  return connections;
}

}  // namespace nearwire::agent
