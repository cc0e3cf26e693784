#include "advice/placement.hpp"

#include <algorithm>
#include <functional>
#include <set>

namespace nearwire::advice {
namespace {

// As std::lower_bound, whose branches would be mispredicted half the time.
template <typename Item, typename Key = std::identity>
size_t position_of(const std::vector<Item>& items, Id id, Key key = {}) {
  if (items.empty()) return 0;
  size_t first = 0;
  for (size_t left = items.size(); left > 1; left -= left / 2)
    first += std::invoke(key, items[first + left / 2]) < id ? left / 2 : 0;
  return first + (std::invoke(key, items[first]) < id ? 1 : 0);
}

}  // namespace

uint32_t Placement::Tally::of(Id id) const {
  const size_t at = position_of(ids, id);
  return at < ids.size() && ids[at] == id ? counts[at] : 0;
}

void Placement::Tally::add(Id id, int step) {
  const size_t at = position_of(ids, id);
  if (at == ids.size() || ids[at] != id) {
    ids.insert(ids.begin() + at, id);
    counts.insert(counts.begin() + at, step);
  } else if ((counts[at] += step) == 0) {
    ids.erase(ids.begin() + at);
    counts.erase(counts.begin() + at);
  }
}

Placement::Placement(const Problem& problem) : problem_(&problem), seats_(problem.vms.size()) {
  for (const Resources& capacity : problem.hosts) hosts_.push_back({capacity});
  for (const Problem::Group& group : problem.groups)
    share_of_one_.push_back(1 / static_cast<double>(group.vms.size()));
  std::vector<uint32_t> sizes(problem.services.size());
  for (const Problem::Vm& vm : problem.vms) ++sizes[vm.service];
  for (Id service = 0; service < sizes.size(); ++service)
    is_limited_.push_back(problem.services[service].most_on_host < sizes[service]);
  for (Id vm = 0; vm < problem.vms.size(); ++vm) put(vm, problem.vms[vm].origin);
  for (Host& host : hosts_) {
    host.services_at_start = host.services;
    for (int64_t& room : host.room) room = std::max<int64_t>(room, 0);
  }
}

bool Placement::is_allowed(Id vm, Id host) const {
  const Problem::Vm& own = problem_->vms[vm];
  const Problem::Service& service = problem_->services[own.service];
  const std::vector<Id>& zone = problem_->zones[service.zone];
  if (host != own.origin &&
      (own.is_pinned || (zone.size() != hosts_.size() && !std::ranges::binary_search(zone, host))))
    return false;
  if (!is_limited_[own.service]) return true;
  const uint32_t there = hosts_[host].services.of(own.service);
  return there < service.most_on_host || there < hosts_[host].services_at_start.of(own.service);
}

bool Placement::fits(Id vm, Id host) const {
  return std::ranges::equal(problem_->vms[vm].needs, hosts_[host].room, std::less_equal());
}

void Placement::put(Id vm, Id host) {
  const Problem::Vm& own = problem_->vms[vm];
  Host& to = hosts_[host];
  seats_[vm] = {host, static_cast<uint32_t>(to.vms.size())};
  to.vms.push_back(vm);
  std::ranges::transform(to.room, own.needs, to.room.begin(), std::minus());
  if (!problem_->groups[own.group].partners.empty()) to.groups.add(own.group, 1);
  if (is_limited_[own.service]) to.services.add(own.service, 1);
}

void Placement::take_out(Id vm) {
  const Problem::Vm& own = problem_->vms[vm];
  Host& from = hosts_[host_of(vm)];
  const Id last = from.vms.back();
  from.vms[seats_[last].position = seats_[vm].position] = last;
  from.vms.pop_back();
  std::ranges::transform(from.room, own.needs, from.room.begin(), std::plus());
  if (!problem_->groups[own.group].partners.empty()) from.groups.add(own.group, -1);
  if (is_limited_[own.service]) from.services.add(own.service, -1);
}

double Placement::worth_of_next(Id vm, Id host, uint32_t without) const {
  const Id group = problem_->vms[vm].group;
  const std::vector<Problem::Partner>& partners = problem_->groups[group].partners;
  if (partners.empty()) return 0;
  const Tally& there = hosts_[host].groups;
  const double step = share_of_one_[group];
  const double served = (there.of(group) - without) * step;
  double worth = 0;
  const auto add = [&](const Problem::Partner& partner, uint32_t count) {
    if (count != 0)
      worth += partner.worth * std::clamp(count * share_of_one_[partner.group] - served, 0.0, step);
  };
  if (partners.size() <= there.ids.size()) {
    for (const Problem::Partner& partner : partners) add(partner, there.of(partner.group));
    return worth;
  }
  for (size_t index = 0; index < there.ids.size(); ++index) {
    const size_t at = position_of(partners, there.ids[index], &Problem::Partner::group);
    if (at < partners.size() && partners[at].group == there.ids[index])
      add(partners[at], there.counts[index]);
  }
  return worth;
}

double Placement::local_share(Id one_group, Id other_group) const {
  if (one_group == other_group) return 1;
  if (share_of_one_[one_group] < share_of_one_[other_group]) std::swap(one_group, other_group);
  std::set<Id> hosts;
  for (const Id vm : problem_->groups[one_group].vms) hosts.insert(host_of(vm));
  double share = 0;
  for (const Id host : hosts) {
    const Tally& there = hosts_[host].groups;
    share += std::min(there.of(one_group) * share_of_one_[one_group],
                      there.of(other_group) * share_of_one_[other_group]);
  }
  return share;
}

}  // namespace nearwire::advice
