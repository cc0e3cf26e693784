#include "advice/advice.hpp"

#include <map>
#include <numeric>

#include "base/error.hpp"
#include "traffic/services.hpp"

namespace nearwire::advice {
namespace {

using traffic::Flow;
using traffic::View;

Resources resources(double cores, double memory_bytes, double vms) {
  return {std::llround(std::min(cores, 1e6) * 1e6), std::llround(std::min(memory_bytes, 1e15)),
          std::llround(vms)};
}

// Its messages a second, if rings would carry them with both ends on one host.
double worth_of(const View& view, const Flow& flow) {
  static const std::set<std::string_view> passing{"", traffic::kRemote, "on_rings", "pairing", "migrating"};
  const bool suits_rings = flow.client.is_vm() && flow.server.is_vm() && passing.contains(flow.reason) &&
                           view.vms[flow.client.vm].tenant == view.vms[flow.server.vm].tenant;
  return suits_rings ? flow.per_second.messages : 0;
}

// Unless a rule lists hosts, a tenant's VMs go only where that tenant is already, or where nobody is.
std::map<std::string, std::set<Id>> hosts_of_tenants(const View& view) {
  std::map<std::string, std::set<Id>> hosts;
  std::set<Id> empty;
  for (Id host = 0; host < view.hosts.size(); ++host) empty.insert(host);
  for (const traffic::Vm& vm : view.vms) hosts[vm.tenant].insert(vm.host), empty.erase(vm.host);
  for (auto& [tenant, own] : hosts) own.insert(empty.begin(), empty.end());
  return hosts;
}

// Replicas stand in for each other, so a service has the strictest rule of any of its VMs.
class Services {
 public:
  Services(const View& view, const Rules& rules, Problem& problem)
      : view_(view), rules_(rules), problem_(problem), hosts_of_tenants_(hosts_of_tenants(view)) {}

  void add(const std::vector<Id>& vms) {
    const traffic::Vm& first = view_.vms[vms.front()];
    std::optional<uint32_t> most;
    std::set<size_t> lists;
    for (const Id vm : vms) {
      if (const auto own = rules_.vms[vm].most_on_host) most = std::min(*own, most.value_or(*own));
      if (const auto list = rules_.vms[vm].hosts) lists.insert(*list);
    }
    const Id zone = zone_of(lists, lists.empty() ? first.tenant : "");
    const std::vector<Id>& hosts = problem_.zones[zone];
    if (hosts.empty()) base::fail("the rules for the VMs of {} have no host in common", first.service);
    if (most && *most * hosts.size() < vms.size()) {
      base::fail("most_on_host = {} is impossible for {}, which has {} VMs and may use {} hosts", *most,
                 first.service, vms.size(), hosts.size());
    }
    for (const Id vm : vms) check(vm, hosts);
    problem_.services.push_back({most.value_or(std::max<uint32_t>(vms.size() / 2, 1)), zone});
  }

 private:
  Id zone_of(const std::set<size_t>& lists, const std::string& tenant) {
    const auto [entry, is_new] = zones_.try_emplace({lists, tenant}, zones_.size());
    if (!is_new) return entry->second;
    std::vector<Id>& zone = problem_.zones.emplace_back();
    for (Id host = 0; host < view_.hosts.size(); ++host) {
      const auto has_host = [&](size_t list) { return std::ranges::binary_search(rules_.lists[list], host); };
      if (lists.empty() ? hosts_of_tenants_.at(tenant).contains(host) : std::ranges::all_of(lists, has_host))
        zone.push_back(host);
    }
    return entry->second;
  }

  void check(Id id, const std::vector<Id>& hosts) const {
    const traffic::Vm& vm = view_.vms[id];
    const Rules::Vm& rule = rules_.vms[id];
    if (rule.is_pinned && !std::ranges::binary_search(hosts, vm.host))
      base::fail("{} is pinned to {}, which is not among its hosts", vm.name, view_.hosts[vm.host].name);
    const bool is_as_measured =
        rule.cores == vm.usage.cores && rule.memory_bytes == static_cast<double>(vm.usage.memory_bytes);
    const auto is_enough = [&](Id host) {
      return rule.cores <= rules_.hosts[host].cores && rule.memory_bytes <= rules_.hosts[host].memory_bytes;
    };
    if (!is_as_measured && std::ranges::none_of(hosts, is_enough)) {
      base::fail("{} needs {:g} cores and {:.0f} MiB, and none of its hosts has that", vm.name, rule.cores,
                 rule.memory_bytes / 0x1p20);
    }
  }

  const View& view_;
  const Rules& rules_;
  Problem& problem_;
  std::map<std::string, std::set<Id>> hosts_of_tenants_;
  std::map<std::pair<std::set<size_t>, std::string>, Id> zones_;
};

Problem problem_of(const View& view, const Rules& rules, bool prefer_same_host) {
  Problem problem;
  for (const Rules::Host& host : rules.hosts)
    problem.hosts.push_back(resources(host.cores, host.memory_bytes, host.vms));
  std::map<std::pair<std::string_view, std::string_view>, std::vector<Id>> replicas;
  for (Id vm = 0; vm < view.vms.size(); ++vm)
    replicas[{view.vms[vm].tenant, view.vms[vm].service}].push_back(vm);
  problem.vms.resize(view.vms.size());
  Services services(view, rules, problem);
  for (const auto& [name, vms] : replicas) {
    const bool is_group = prefer_same_host && !rules.called_singly.contains(std::string(name.second));
    for (const Id vm : vms) {
      if (!is_group || vm == vms.front()) problem.groups.emplace_back();
      problem.groups.back().vms.push_back(vm);
      const Rules::Vm& rule = rules.vms[vm];
      problem.vms[vm] = {static_cast<Id>(problem.groups.size() - 1), static_cast<Id>(problem.services.size()),
                         static_cast<Id>(view.vms[vm].host), resources(rule.cores, rule.memory_bytes, 1),
                         rule.is_pinned};
    }
    services.add(vms);
  }
  std::vector<std::map<Id, double>> worths(problem.groups.size());
  for (const Flow& flow : view.flows) {
    const double worth = worth_of(view, flow);
    if (worth <= 0) continue;
    const Id client = problem.vms[flow.client.vm].group;
    const Id server = problem.vms[flow.server.vm].group;
    if (client != server) worths[server][client] = worths[client][server] += worth;
  }
  for (Id group = 0; group < worths.size(); ++group) {
    for (const auto& [partner, worth] : worths[group])
      problem.groups[group].partners.push_back({partner, worth});
  }
  return problem;
}

// Makes first the moves for which there is room, and of those the ones that add most.
std::vector<Move> moves_in_order(const View& view, const Problem& problem, const Placement& goal) {
  std::vector<std::pair<double, Id>> ranked;
  for (Id vm = 0; vm < problem.vms.size(); ++vm) {
    if (goal.host_of(vm) != problem.vms[vm].origin) ranked.emplace_back(-goal.contribution(vm), vm);
  }
  std::ranges::sort(ranked);
  Placement now(problem);
  std::vector<Move> moves;
  std::set<size_t> untried;  // ranks, as are the next two
  std::set<size_t> left;
  std::vector<std::vector<size_t>> waiting(problem.hosts.size());
  for (size_t rank = 0; rank < ranked.size(); ++rank) untried.insert(rank), left.insert(rank);
  while (!left.empty()) {
    const bool overfills = untried.empty();
    const size_t rank = overfills ? *left.begin() : untried.extract(untried.begin()).value();
    const Id vm = ranked[rank].second;
    const Id from = problem.vms[vm].origin;
    const Id to = goal.host_of(vm);
    if (!overfills && !(now.fits(vm, to) && now.is_allowed(vm, to))) {
      waiting[to].push_back(rank);
      continue;
    }
    std::erase(waiting[to], rank);
    left.erase(rank);
    now.take_out(vm);
    now.put(vm, to);
    moves.push_back({view.vms[vm].name, view.hosts[from].name, view.hosts[to].name, overfills});
    for (const size_t each : std::exchange(waiting[from], {})) untried.insert(each);
  }
  return moves;
}

}  // namespace

Advice advise(const View& view, const Rules& rules, bool prefer_same_host, const Search& search) {
  const Problem problem = problem_of(view, rules, prefer_same_host);
  const Placement goal = find_placement(problem, search);
  Advice advice;
  traffic::Shares before;
  double local_after = 0;
  double gain = 0;                             // in messages a second that rings can carry
  std::map<std::pair<Id, Id>, double> shares;  // by groups
  std::map<std::pair<std::string_view, std::string_view>, double> affinities;
  for (const Flow& flow : view.flows) {
    before.add(view, flow);
    if (!flow.client.is_vm() || !flow.server.is_vm()) continue;
    const double worth = worth_of(view, flow);
    const std::pair groups(problem.vms[flow.client.vm].group, problem.vms[flow.server.vm].group);
    double share = goal.host_of(flow.client.vm) == goal.host_of(flow.server.vm) ? 1 : 0;
    // Replicas that call each other, as a database's do, mean a certain one.
    if (worth > 0 && groups.first != groups.second) {
      const auto [entry, is_new] = shares.try_emplace(groups);
      if (is_new) entry->second = goal.local_share(groups.first, groups.second);
      share = entry->second;
      if (share > 0)
        affinities[{view.vms[flow.client.vm].service, view.vms[flow.server.vm].service}] += worth * share;
    }
    local_after += share * flow.per_second.messages;
    gain += worth * (share - (view.is_local(flow) ? 1 : 0));
  }
  advice.prefers_same_host = prefer_same_host;
  advice.local_share_before = before.local_share();
  advice.local_share_after = traffic::Shares{before.all, local_after}.local_share();
  advice.settings = settings_that_pay(view);
  advice.silent_hosts = view.silent_hosts;
  // Callers may keep more local today than evenly loaded replicas would allow.
  if (gain <= 1e-9 * before.all) {
    advice.local_share_after = advice.local_share_before;
    return advice;
  }
  advice.moves = moves_in_order(view, problem, goal);
  for (const auto& [pair, messages] : affinities)
    advice.affinities.push_back({std::string(pair.first), std::string(pair.second), messages});
  std::ranges::stable_sort(advice.affinities, std::greater(), &Affinity::messages_per_second);
  return advice;
}

}  // namespace nearwire::advice
