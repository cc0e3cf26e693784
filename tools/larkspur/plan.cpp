#include "larkspur/plan.hpp"

#include <array>
#include <map>
#include <sstream>

#include "base/error.hpp"
#include "larkspur/random.hpp"

namespace nearwire::larkspur {
namespace {

constexpr size_t kDownstreamServices = 6;
constexpr const char* kDefaultPort = "7400";

// The positions on a host that one tier takes.
struct Range {
  size_t first;
  size_t count;
};

std::array<Range, 4> tiers_of(size_t vms) {
  const size_t gateways = std::max<size_t>(1, vms / 10);
  const size_t fronts = std::max<size_t>(1, vms / 5);
  const size_t middles = std::max<size_t>(1, vms * 3 / 10);
  const size_t callers = gateways + fronts + middles;
  return {{{0, gateways}, {gateways, fronts}, {gateways + fronts, middles}, {callers, vms - callers}}};
}

// Part `index` of `total` split as evenly as possible into `parts`.
size_t portion(size_t total, size_t parts, size_t index) {
  return total / parts + (index < total % parts ? 1 : 0);
}

// The ranks, in the next tier, of the services that caller `rank` of `callers` uses. The first few are dealt
// out in turn so that every service has a caller; the rest go by popularity, so a few services have many.
std::vector<size_t> choose_downstream(Random random, size_t rank, size_t callers, size_t candidates) {
  std::vector<size_t> chosen;
  for (size_t dealt = rank; dealt < candidates; dealt += callers) chosen.push_back(dealt);
  const Zipf popularity(candidates);
  while (chosen.size() < std::min(kDownstreamServices, candidates)) {
    const size_t drawn = popularity.draw(random);
    if (std::ranges::find(chosen, drawn) == chosen.end()) chosen.push_back(drawn);
  }
  return chosen;
}

void share_out(std::vector<Edge>& edges, size_t connections) {
  for (size_t i = 0; i < edges.size(); ++i) {
    edges[i].connections = std::max<size_t>(1, portion(connections, edges.size(), i));
  }
}

}  // namespace

Topology read_topology(std::istream& lines) {
  Topology topology;
  std::map<std::string, size_t> hosts;
  std::string line;
  for (size_t number = 1; std::getline(lines, line); ++number) {
    std::istringstream words(line.substr(0, line.find('#')));
    std::string address;
    std::string label;
    std::string port;
    std::string extra;
    if (!(words >> address)) continue;
    words >> label >> port >> extra;
    if (label.empty() || !extra.empty()) {
      base::fail("topology line {}: expected ADDRESS HOST [PORT]", number);
    }
    const size_t host = hosts.try_emplace(label, hosts.size()).first->second;
    topology.hosts.resize(hosts.size());
    topology.vms.push_back({address, port.empty() ? kDefaultPort : port, host, topology.hosts[host].size()});
    topology.hosts[host].push_back(topology.vms.size() - 1);
  }
  for (const auto& [label, host] : hosts) {
    if (topology.hosts[host].size() < kMinVmsPerHost) {
      base::fail("host {} needs at least {} VMs, one a tier", label, kMinVmsPerHost);
    }
  }
  return topology;
}

Plan make_plan(const Topology& topology, const Shape& shape, size_t index) {
  if (index >= topology.vms.size()) {
    base::fail("no VM {}: the topology lists {}", index, topology.vms.size());
  }
  const Vm& self = topology.vms[index];
  const auto& neighbours = topology.hosts[self.host];
  const auto tiers = tiers_of(neighbours.size());
  size_t tier = 0;
  while (self.position >= tiers[tier].first + tiers[tier].count) ++tier;

  const size_t variants = std::max<size_t>(1, portion(shape.services, neighbours.size(), self.position));
  Plan plan{.tier = static_cast<Tier>(tier),
            .service = self.host % variants * neighbours.size() + self.position,
            .gateway = self.position,
            .gateways = tiers[0].count,
            .local_share = topology.hosts.size() == 1 ? 1 : shape.local_share,
            .local = {},
            .remote = {}};
  if (plan.tier == Tier::kStore) return plan;

  Random placement(mix(~shape.seed, index));
  const Range own = tiers[tier];
  const Range next = tiers[tier + 1];
  const Random by_service(mix(shape.seed, plan.service));
  for (const size_t rank : choose_downstream(by_service, self.position - own.first, own.count, next.count)) {
    if (plan.local_share > 0) plan.local.push_back({neighbours[next.first + rank], 0});
    if (plan.local_share < 1) {
      const size_t hosts = topology.hosts.size();
      const auto& others = topology.hosts[(self.host + 1 + placement.below(hosts - 1)) % hosts];
      const Range there = tiers_of(others.size())[tier + 1];
      plan.remote.push_back({others[there.first + rank % there.count], 0});
    }
  }
  const size_t connections = portion(shape.connections, tiers.back().first, self.position);
  const auto local = static_cast<size_t>(std::lround(static_cast<double>(connections) * plan.local_share));
  share_out(plan.local, local);
  share_out(plan.remote, connections - local);
  return plan;
}

Plan workers_part(Plan plan, size_t worker, size_t workers) {
  plan.worker = worker;
  for (std::vector<Edge>* edges : {&plan.local, &plan.remote}) {
    for (Edge& edge : *edges)
      edge.connections = std::max<size_t>(1, portion(edge.connections, workers, worker));
  }
  return plan;
}

}  // namespace nearwire::larkspur
