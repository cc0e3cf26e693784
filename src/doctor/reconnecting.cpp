// Whichever end closes a connection first keeps it in TIME_WAIT for a minute. So one look shows that minute's
// connections, however short each was.
#include "doctor/reconnecting.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <map>

#include "advice/settings.hpp"
#include "assess/census.hpp"
#include "base/error.hpp"
#include "base/netns.hpp"
#include "control/places.hpp"
#include "control/protocol.hpp"
#include "control/status.hpp"
#include "sockets/diag.hpp"

namespace nearwire::doctor {
namespace {

using sockets::Address;

constexpr size_t kMostNamed = 5;

struct Vm {
  std::string name;
  std::map<uint16_t, uint32_t> listeners;  // their inodes, by port
  std::vector<sockets::Flow> closed;
};

struct Pair {
  const Vm* client;
  const Vm* server;
  uint16_t port;

  auto operator<=>(const Pair&) const = default;  // NOLINT(modernize-use-nullptr)
};

// One that has gone meanwhile has no sockets.
Vm look_into(const control::VmSpec& spec) {
  Vm vm{spec.name, {}, {}};
  const base::Descriptor netns(open(spec.netns.c_str(), O_RDONLY | O_CLOEXEC));
  if (!netns) return vm;
  for (const auto& socket :
       base::in_netns(netns.get(), [] { return sockets::Diag().listeners_and_time_waits(); })) {
    socket.state == sockets::State::kListen ? void(vm.listeners[socket.flow.local.port] = socket.inode)
                                            : vm.closed.push_back(socket.flow);
  }
  return vm;
}

class Host {
 public:
  explicit Host(const std::vector<control::VmSpec>& specs) {
    for (const control::VmSpec& spec : specs) {
      const Vm& vm = vms_.emplace(spec.tenant, look_into(spec))->second;
      for (const std::string& address : spec.addresses) owners_[{spec.tenant, Address::parse(address)}] = &vm;
    }
  }

  [[nodiscard]] std::map<Pair, size_t> count_connections() const {
    std::map<Pair, size_t> counts;
    for (const auto& [tenant, vm] : vms_) {
      for (const auto& [local, remote] : vm.closed) {
        const auto owner = owners_.find({tenant, remote.address});
        const Vm* peer = remote.address.is_loopback() ? &vm
                         : owner != owners_.end()     ? owner->second
                                                      : nullptr;
        if (peer == nullptr) continue;
        ++counts[vm.listeners.contains(local.port) ? Pair{peer, &vm, local.port}
                                                   : Pair{&vm, peer, remote.port}];
      }
    }
    return counts;
  }

 private:
  std::multimap<std::string, Vm> vms_;  // by tenant
  std::map<std::pair<std::string, Address>, const Vm*> owners_;
};

// A closed connection has no process. A proxy is known by its own listener.
std::string describe(const Pair& pair, size_t count, assess::Holders& holders) {
  const std::string server = holders[pair.server->listeners.at(pair.port)].program;
  const bool is_from_nginx = std::ranges::any_of(pair.client->listeners, [&](const auto& listener) {
    return holders[listener.second].program == "nginx" &&
           (pair.client != pair.server || listener.first != pair.port);
  });
  return fmt::format("{}{} made {} connections in a minute to {} on port {} of {}: {}",
                     is_from_nginx ? "nginx in " : "", pair.client->name, count,
                     server.empty() ? "a server" : server, pair.port, pair.server->name,
                     advice::cure_for_reconnecting(is_from_nginx, {server}));
}

}  // namespace

std::string check_reconnecting(const std::vector<std::filesystem::path>& state_folders) {
  auto running = state_folders;
  std::erase_if(running, [](const auto& folder) { return !control::has_running_agent(folder); });
  if (running.empty()) return "no agent is running, so no VM is known";
  assess::Holders holders;
  std::multimap<size_t, std::string, std::greater<>> found;
  const nlohmann::json status = control::combined_status(running);
  for (const nlohmann::json& each : status.at("hosts")) {
    const Host host(each.value("vms", std::vector<control::VmSpec>()));
    for (const auto& [pair, count] : host.count_connections()) {
      if (count < advice::kTooManyConnectionsInAMinute || !pair.server->listeners.contains(pair.port))
        continue;
      if (holders.empty()) assess::add_holders(holders);
      found.emplace(count, describe(pair, count, holders));
    }
  }
  std::vector<std::string> named;
  for (const auto& [count, text] : found) {
    if (named.size() < kMostNamed) named.push_back(text);
  }
  if (found.size() > kMostNamed) named.push_back(fmt::format("and {} more pairs", found.size() - kMostNamed));
  if (!named.empty()) base::fail("{}", fmt::join(named, "; "));
  return "no two services keep reconnecting";
}

}  // namespace nearwire::doctor
