#include "agent/daemon/containers.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "agent/fleet/tenant_names.hpp"
#include "base/log.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::agent {
namespace {

using control::Enrolment;
using control::without;
using Addresses = std::vector<std::string>;

Addresses present_in(const Vm& vm) {
  return sockets::addresses_of_netns(vm.netns->descriptor.get(), sockets::Reach::kAny);
}

// A namespace that someone else made shows nothing of an end, so a runtime's container must still have its
// process there. A DEL takes its link.
bool shows_no_end(Enrolment enrolment) {
  if (!control::is_alive(enrolment)) return false;
  if (!enrolment.network.empty() || enrolment.vm.netns.starts_with("/proc/")) return true;
  enrolment.vm.netns = fmt::format("/proc/{}/ns/net", enrolment.pid);
  return control::is_alive(enrolment);
}

// A file outlasts a link that the engine has removed. The plugin says when its own addresses go.
Addresses still_held(const std::vector<Enrolment>& enrolments) {
  const control::VmSpec& vm = enrolments.at(0).vm;
  Addresses lost = vm.addresses;
  for (const Enrolment& each : enrolments) {
    if (!each.network.empty()) lost = without(lost, each.addresses);
  }
  if (lost.empty()) return vm.addresses;
  const base::Descriptor netns = sockets::open_netns(vm.netns);
  return without(vm.addresses, without(lost, sockets::addresses_of_netns(netns.get(), sockets::Reach::kAny)));
}

bool is_still_attached(const VmRecord& container) try {
  if (container.enrolments.empty() || !std::ranges::all_of(container.enrolments, shows_no_end)) return false;
  const base::Descriptor netns = sockets::open_netns(container.spec.netns);
  return without(container.spec.addresses, sockets::addresses_of_netns(netns.get(), sockets::Reach::kAny))
      .empty();
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

std::string Containers::name_of(const std::string& chosen, uint64_t netns_cookie, bool is_container) const {
  const auto& members = registry_.members();
  for (const auto& [name, member] : members) {
    if (member->netns_cookie != netns_cookie) continue;
    // An operator may have given a container's VM any name, and another VM one that looks numbered.
    if (name == chosen || (is_container ? !member->enrolments.empty() : name.starts_with(chosen + "-")))
      return name;
  }
  return control::free_name(chosen, [&](const std::string& name) { return members.contains(name); });
}

std::vector<Enrolment> Containers::enrolled_with(const std::string& holder, uint64_t netns_cookie) const {
  for (const auto& [name, member] : registry_.members()) {
    if (netns_cookie != 0 ? member->netns_cookie == netns_cookie
                          : std::ranges::count(member->enrolments, holder, &Enrolment::holder) > 0)
      return member->enrolments;
  }
  return {};
}

std::vector<std::string> Containers::holders_on(const std::string& network) const {
  std::vector<std::string> holders;
  for (const auto& [name, member] : registry_.members()) {
    for (const Enrolment& each : member->enrolments) {
      if (each.network == network) holders.push_back(each.holder);
    }
  }
  return holders;
}

bool Containers::has_outlived_holder(const std::string& name) const {
  const auto found = registry_.members().find(name);
  return found != registry_.members().end() && !found->second->enrolments.empty() &&
         std::ranges::count(found->second->enrolments, name, &Enrolment::holder) == 0;
}

void Containers::note_removal(const std::string& name) {
  const Vm* const vm = registry_.named(name);
  if (vm == nullptr || vm->enrolments.empty()) return;
  forget_removal(vm->netns_cookie);
  std::erase_if(removed_, std::not_fn(control::is_alive));
  std::ranges::copy(vm->enrolments, std::back_inserter(removed_));
}

bool Containers::stays_removed(uint64_t netns_cookie, const std::vector<Enrolment>& enrolments) {
  const bool stays = std::ranges::any_of(removed_, [&](const Enrolment& each) {
    return each.netns_cookie == netns_cookie &&
           std::ranges::count(enrolments, each.holder, &Enrolment::holder) > 0;
  });
  if (!stays) return false;
  forget_removal(netns_cookie);
  std::ranges::copy(enrolments, std::back_inserter(removed_));
  return true;
}

void Containers::note_choice(uint64_t netns_cookie, const std::vector<Enrolment>& enrolments) {
  const auto chooser = std::ranges::find_if(enrolments, &Enrolment::chose_tenant);
  choosers_.erase(netns_cookie);
  if (chooser == enrolments.end()) return;
  choosers_.emplace(netns_cookie, enrolments);
  // With no address, it makes no VM that would take the place of discovery's.
  const Vm* const vm = registry_.in_namespace(netns_cookie);
  if (chooser->vm.addresses.empty() && vm != nullptr && vm->discovered && vm->is_here() &&
      vm->spec.tenant != chooser->vm.tenant)
    registry_.remove(std::string(vm->spec.name));
}

std::vector<Enrolment> Containers::without_vm(uint64_t netns_cookie) const {
  std::vector<Enrolment> enrolments = removed_;
  std::erase_if(enrolments, [&](const Enrolment& each) { return each.netns_cookie != netns_cookie; });
  return enrolments.empty() && has_choice(netns_cookie) ? choosers_.at(netns_cookie) : enrolments;
}

void Containers::follow_declarations(const Vm& joined) {
  const VmRecord vm = joined.record();
  const Order* const order = orders_.with_tenant(vm.netns_cookie);
  if (!joined.is_here() || vm.enrolments.empty() || (order != nullptr && !order->is_inherited)) return;
  control::VmSpec enrolled = vm.enrolments[0].vm;
  enrolled.name = vm.spec.name;
  enrolled.netns = vm.spec.netns;
  orders_.amend(enrolled, vm.netns_cookie, vm.enrolments);
  if (orders_.with_tenant(vm.netns_cookie) == nullptr || enrolled.tenant == vm.spec.tenant) return;
  control::VmSpec spec = vm.spec;
  spec.tenant = enrolled.tenant;
  spec.incarnation = 0;
  admit(spec, vm.netns_cookie);
  registry_.note_enrolments(vm.spec.name, vm.enrolments);
}

void Containers::admit(const control::VmSpec& container, uint64_t netns_cookie) try {
  make_way_for(container);
  registry_.admit(container, Registry::Entrance::kEnrolled);
} catch (const std::exception&) {
  const Vm* const old = registry_.in_namespace(netns_cookie);
  if (old != nullptr && old->is_here() && !old->enrolments.empty() && old->spec.tenant != container.tenant)
    registry_.remove(std::string(old->spec.name));
  throw;
}

std::vector<Enrolment> Containers::forget_removal(uint64_t netns_cookie) {
  const auto is_its = [&](const Enrolment& each) { return each.netns_cookie == netns_cookie; };
  std::vector<Enrolment> enrolments;
  std::ranges::copy_if(removed_, std::back_inserter(enrolments), is_its);
  std::erase_if(removed_, is_its);
  return enrolments;
}

// A tombstone may be older than the VM, which then has a container that is still enrolled.
void Containers::remove_deleted(const Files& files) {
  const auto is_enrolled = [&](const Enrolment& known) {
    return std::ranges::count(files.enrolments, known.holder, &Enrolment::holder) > 0;
  };
  for (const VmRecord& vm : registry_.records()) {
    if (std::ranges::count(files.tombstones, vm.netns_cookie, &Enrolment::netns_cookie) > 0 &&
        !vm.enrolments.empty() && std::ranges::none_of(vm.enrolments, is_enrolled))
      registry_.remove(vm.spec.name);
  }
  for (const Enrolment& deleted : files.tombstones) {
    orders_.end_with_containers(deleted.netns_cookie, files.enrolments);
    if (std::ranges::count(files.enrolments, deleted.netns_cookie, &Enrolment::netns_cookie) == 0)
      forget_removal(deleted.netns_cookie);
  }
}

// The files may give a VM another tenant or name than the agent has heard of. If they are the newer, this
// removes the VM, and they register it again.
void Containers::catch_up_identity(const std::vector<Enrolment>& enrolments) {
  const Enrolment& filed = enrolments.at(0);
  const Vm* const vm = registry_.in_namespace(filed.netns_cookie);
  if (vm == nullptr || !vm->is_here() || (vm->enrolments.empty() && vm->spec.name != filed.vm.name) ||
      orders_.with_tenant(filed.netns_cookie) != nullptr)
    return;
  const auto is_runtimes = [](const Enrolment& each) { return each.network.empty(); };
  const auto is_known = [&](const Enrolment& each) {
    return std::ranges::any_of(vm->enrolments, [&](const Enrolment& known) {
      return known.holder == each.holder && known.network == each.network;
    });
  };
  const auto is_first = [&](const auto& kind) {
    return std::ranges::any_of(enrolments, kind) && std::ranges::none_of(vm->enrolments, kind);
  };
  const bool has_started = is_first(is_runtimes) || is_first(&Enrolment::runs_programs);
  const bool is_bare = vm->enrolments.empty();  // it was added by hand, with no tenant
  const bool differs = filed.vm.tenant != vm->spec.tenant ||
                       (has_started && !is_bare && filed.vm.name != vm->enrolments[0].vm.name);
  if (!differs || std::ranges::all_of(enrolments, is_known)) return;
  control::VmSpec spec = vm->spec;
  if (without(spec.addresses, present_in(*vm)) == spec.addresses)
    return registry_.remove(spec.name, fleet::Exit::kEnded);
  if (is_bare && filed.vm.addresses.empty()) {  // so no file would add it again
    spec.tenant = filed.vm.tenant;
    return admit(spec, filed.netns_cookie);
  }
  if (has_started || is_bare) return registry_.remove(spec.name);
  log::warning("tenant_in_doubt",
               {{"name", spec.name}, {"tenants", nlohmann::json::array({spec.tenant, filed.vm.tenant})}});
  spec.tenant = fleet::unknown_tenant(fleet::key_of_tenant(filed.vm.tenant));
  admit(spec, filed.netns_cookie);
}

void Containers::catch_up(const Files& files) {
  remove_deleted(files);
  std::map<uint64_t, std::vector<Enrolment>> by_namespace;
  for (const Enrolment& each : files.enrolments) {
    if (control::is_alive(each)) by_namespace[each.netns_cookie].push_back(each);
  }
  // The files of those that a leave has removed may have been lost.
  for (const VmRecord& left : registry_.released()) {
    if (!by_namespace.contains(left.netns_cookie) && is_still_attached(left))
      by_namespace[left.netns_cookie] = left.enrolments;
  }
  choosers_.clear();
  for (auto& [cookie, enrolments] : by_namespace) {
    // The VM takes the first one's path, and that of a container which has joined ends with it.
    std::ranges::stable_sort(enrolments, {}, &Enrolment::joined);
    note_choice(cookie, enrolments);
    try {
      catch_up_identity(enrolments);
    } catch (const std::exception& error) {
      log::warning("container_skipped", {{"name", enrolments[0].vm.name}, {"error", error.what()}});
    }
  }
  const std::vector<VmRecord> present = registry_.records();
  for (const Enrolment& each : removed_) {
    if (std::ranges::count(present, each.netns_cookie, &VmRecord::netns_cookie) == 0)
      by_namespace.erase(each.netns_cookie);
  }
  // A container in an operator's VM is part of that, which only `vm add` brings back after a leave.
  for (const VmRecord& left : registry_.released()) {
    const auto filed = by_namespace.find(left.netns_cookie);
    if (filed != by_namespace.end() && left.enrolments.empty() && !left.discovered &&
        left.spec.name != filed->second[0].vm.name)
      by_namespace.erase(filed);
  }
  const auto attempt = [this](const std::string& name, const std::vector<Enrolment>& enrolments) {
    try {
      catch_up(name, enrolments);
    } catch (const std::exception& error) {
      log::warning("container_skipped", {{"name", name}, {"error", error.what()}});
    }
  };
  for (const VmRecord& known : present) {
    if (!known.enrolments.empty() && !by_namespace.contains(known.netns_cookie)) attempt(known.spec.name, {});
  }
  std::erase_if(by_namespace, [&](const auto& entry) {
    const auto& [cookie, enrolments] = entry;
    control::VmSpec vm = enrolments[0].vm;
    vm.name = name_of(vm.name, cookie);
    if (!registry_.members().contains(vm.name) && stale_addresses_for(vm).empty()) return false;
    attempt(vm.name, enrolments);
    return true;
  });
  // The rest only need adding.
  registry_.in_one_step([&] {
    for (const auto& [cookie, enrolments] : by_namespace)
      attempt(name_of(enrolments[0].vm.name, cookie), enrolments);
  });
}

// The files may be missing or from a backup, so they change only what the namespace bears out.
void Containers::catch_up(const std::string& name, const std::vector<Enrolment>& enrolments) {
  control::VmSpec enrolled = enrolments.empty() ? control::VmSpec() : enrolments[0].vm;
  enrolled.name = name;
  const bool is_new = !registry_.members().contains(name);
  if (is_new && !enrolments.empty()) enrolled.addresses = still_held(enrolments);
  if (!enrolled.addresses.empty()) orders_.amend(enrolled, enrolments[0].netns_cookie, enrolments);
  if (is_new) {
    if (enrolled.addresses.empty()) return;
    admit(enrolled, enrolments[0].netns_cookie);
  } else if (const Vm& vm = registry_.vm(name); !vm.is_away()) {
    control::VmSpec spec = vm.spec;
    // Then its addresses are all an operator's, and its link may be yet to come.
    const bool is_wired_by_hand =
        !enrolments.empty() && enrolled.addresses.empty() &&
        (vm.enrolments.empty() || vm.enrolments[0].vm.addresses.empty()) &&
        std::ranges::all_of(enrolments, [](const Enrolment& each) { return each.network.empty(); });
    const Addresses lost =
        is_wired_by_hand ? Addresses() : without(without(spec.addresses, enrolled.addresses), present_in(vm));
    Addresses gained = without(enrolled.addresses, spec.addresses);
    gained = without(gained, without(gained, present_in(vm)));
    // A container that has joined it may have brought an operator's tenant.
    if (const Order* const order = orders_.with_tenant(vm.netns_cookie);
        order != nullptr && order->is_inherited && order->tenant != spec.tenant) {
      spec.tenant = order->tenant;
      spec.incarnation = 0;
      admit(spec, vm.netns_cookie);
    }
    if (!gained.empty()) {
      std::ranges::copy(gained, std::back_inserter(spec.addresses));
      make_way_for(spec);
      registry_.admit(spec, Registry::Entrance::kEnrolled);
    }
    end_addresses(name, lost);
  }
  if (enrolments.empty() || !registry_.members().contains(name)) return;
  registry_.note_enrolments(name, enrolments);
  orders_.complete_conversion(registry_.vm(name).record());
}

std::map<std::string, Addresses> Containers::stale_addresses_for(const control::VmSpec& newcomer) const {
  std::map<std::string, Addresses> lost;
  for (const auto& [name, member] : registry_.members()) {
    const Vm& vm = *member;
    if (member->enrolments.empty() || name == newcomer.name || vm.is_away() ||
        vm.spec.tenant != newcomer.tenant ||
        without(newcomer.addresses, vm.spec.addresses) == newcomer.addresses)
      continue;
    // The agent's own hold on a dead container's namespace can keep its link there.
    const bool lives = std::ranges::any_of(member->enrolments, control::is_alive);
    lost[name] = lives ? without(vm.spec.addresses, present_in(vm)) : vm.spec.addresses;
    // The plugin says when its own addresses go.
    for (const Enrolment& each : member->enrolments) {
      if (lives && !each.network.empty()) lost[name] = without(lost[name], each.addresses);
    }
  }
  return lost;
}

void Containers::make_way_for(const control::VmSpec& newcomer) {
  for (const auto& [name, addresses] : stale_addresses_for(newcomer)) end_addresses(name, addresses);
}

void Containers::look_after_heirs() {
  if (looks_under_way_ != 0) return;
  for (const auto& [name, member] : registry_.members()) {
    if (member->is_away() || std::ranges::none_of(member->enrolments, &Enrolment::is_heir)) continue;
    ++looks_under_way_;
    const auto netns =
        std::make_shared<base::Descriptor>(fcntl(member->netns->descriptor.get(), F_DUPFD_CLOEXEC, 0));
    looks_.add([netns] { return sockets::addresses_of_netns(netns->get(), sockets::Reach::kAny); },
               [this, name = name, admission = member->admission](std::future<Addresses> present) {
                 --looks_under_way_;
                 const auto same = registry_.members().find(name);
                 if (same == registry_.members().end() || same->second->admission != admission ||
                     same->second->is_away())
                   return;
                 try {
                   end_addresses(name, without(same->second->spec.addresses, present.get()));
                 } catch (const std::exception& error) {
                   log::warning("addresses_not_updated", {{"name", name}, {"error", error.what()}});
                 }
               });
  }
}

// A VM ends with all its addresses, so the others go on as its next run.
void Containers::end_addresses(const std::string& name, const Addresses& lost) {
  if (lost.empty()) return;
  const std::vector<Enrolment> enrolments = registry_.vm(name).enrolments;
  control::VmSpec spec = registry_.vm(name).spec;
  const Addresses kept = without(std::exchange(spec.addresses, lost), lost);
  if (!kept.empty()) registry_.admit(spec, Registry::Entrance::kEnrolled);
  registry_.remove(name, fleet::Exit::kEnded);
  if (kept.empty()) return;
  spec.addresses = kept;
  spec.incarnation = 0;
  registry_.admit(spec, Registry::Entrance::kEnrolled);
  registry_.note_enrolments(name, enrolments);
}

}  // namespace nearwire::agent
