#include "traffic/merge.hpp"

#include <fmt/format.h>

#include <map>
#include <unordered_map>
#include <unordered_set>

#include "sockets/flow.hpp"
#include "traffic/services.hpp"

namespace nearwire::traffic {
namespace {

std::string unique_name(const std::string& name, const std::string& suffix,
                        std::unordered_set<std::string>& taken) {
  std::string unique = name;
  while (!taken.insert(unique).second) unique += suffix;
  return unique;
}

class Merger {
 public:
  explicit Merger(const std::vector<Sample>& samples) {
    std::unordered_set<std::string> hosts;
    std::unordered_set<std::string> vms;
    for (const Sample& sample : samples) {
      const std::string host = unique_name(sample.host, fmt::format("#{}", hosts.size() + 1), hosts);
      for (const VmSample& vm : sample.vms) {
        for (const std::string& address : vm.addresses) owners_[address].push_back(view_.vms.size());
        view_.vms.push_back({unique_name(vm.name, '@' + host, vms), view_.hosts.size(), vm.tenant,
                             workload_of(vm.name).service, vm.usage, vm.seconds > 0});
        sampled_.push_back(&vm);
      }
      view_.hosts.push_back({host, sample.cores, sample.memory_bytes});
    }
  }

  View finish() && {
    for (size_t vm = 0; vm < sampled_.size(); ++vm) {
      for (const Link& link : sampled_[vm]->links) {
        if (!link.seen_as.empty())
          masqueraded_[{link.seen_as, party_at(link.peer, vm), link.port}][{vm}] +=
              link.answered_bytes + link.closed_in_a_minute + 1;
      }
    }
    for (size_t vm = 0; vm < sampled_.size(); ++vm) {
      for (const Link& link : sampled_[vm]->links) add(vm, link);
    }
    share_out_unseen();
    return std::move(view_);
  }

 private:
  // Hosts may use the same addresses on private bridges, and tenants may too. So a VM's own tenant comes
  // first, and then its host. An address that still has two owners names neither.
  [[nodiscard]] Party party_at(const std::string& address, size_t asker) const {
    const auto found = owners_.find(address);
    if (found == owners_.end())
      return sockets::Address::parse(address).is_loopback() ? Party{asker} : Party{.address = address};
    Party best;
    int best_rank = -1;
    for (const size_t owner : found->second) {
      const int rank = (view_.vms[owner].tenant == view_.vms[asker].tenant ? 2 : 0) +
                       (view_.vms[owner].host == view_.vms[asker].host ? 1 : 0);
      if (rank >= best_rank) best = rank > best_rank ? Party{owner} : Party{.address = address};
      best_rank = std::max(best_rank, rank);
    }
    return best;
  }

  Flow& flow_of(const Party& client, const Party& server, uint16_t port, const std::string& reason) {
    const auto [entry, is_new] = positions_.try_emplace({client, server, port, reason}, view_.flows.size());
    if (is_new) view_.flows.push_back({client, server, port, reason, {}});
    return view_.flows[entry->second];
  }

  [[nodiscard]] Sent per_second(size_t vm, const Sent& sent) const {
    return sampled_[vm]->seconds > 0 ? sent * (1 / sampled_[vm]->seconds) : Sent{};
  }

  // A server cannot tell apart the clients that one address masquerades. So its side is shared among them by
  // the bytes that they have received.
  void add(size_t vm, const Link& link) {
    const Party own{vm};
    const auto add_part = [&](const Party& peer, double part) {
      Flow& flow = flow_of(link.is_client ? own : peer, link.is_client ? peer : own, link.port, link.reason);
      flow.per_second += per_second(vm, link.sent * part);
      flow.connections_per_second += part * link.closed_in_a_minute / 60;
    };
    const auto clients = link.is_client ? masqueraded_.end() : masqueraded_.find({link.peer, own, link.port});
    if (clients == masqueraded_.end()) return add_part(party_at(link.peer, vm), 1);
    double all = 0;
    for (const auto& [client, weight] : clients->second) all += weight;
    for (const auto& [client, weight] : clients->second) add_part(client, weight / all);
  }

  // A closed connection has no counters, and only the end that closed first remembers it. So what a VM sent
  // unseen is shared equally among the closed connections that either end remembers.
  void share_out_unseen() {
    std::vector<std::vector<size_t>> closing(sampled_.size());  // flows, by VM
    for (size_t index = 0; index < view_.flows.size(); ++index) {
      const Flow& flow = view_.flows[index];
      if (flow.connections_per_second <= 0) continue;
      if (flow.client.is_vm()) closing[flow.client.vm].push_back(index);
      if (flow.server.is_vm()) closing[flow.server.vm].push_back(index);
    }
    for (size_t vm = 0; vm < sampled_.size(); ++vm) {
      const Sent unseen = per_second(vm, sampled_[vm]->unseen);
      double connections = 0;
      for (const size_t index : closing[vm]) connections += view_.flows[index].connections_per_second;
      for (const size_t index : closing[vm])
        view_.flows[index].per_second += unseen * (view_.flows[index].connections_per_second / connections);
      if (closing[vm].empty() && unseen.bytes > 0)
        flow_of({vm}, {}, 0, kShortConnections).per_second += unseen;
    }
  }

  View view_;
  std::vector<const VmSample*> sampled_;                         // by VM
  std::unordered_map<std::string, std::vector<size_t>> owners_;  // by address
  std::map<std::tuple<Party, Party, uint16_t, std::string>, size_t> positions_;
  // The clients' weights, by the address that their server sees, that server and its port.
  std::map<std::tuple<std::string, Party, uint16_t>, std::map<Party, double>> masqueraded_;
};

}  // namespace

View merge(const std::vector<Sample>& samples) {
  return Merger(samples).finish();
}

}  // namespace nearwire::traffic
