#include "control/enrolments.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <set>
#include <system_error>
#include <utility>

#include "base/error.hpp"
#include "base/files.hpp"
#include "control/client.hpp"
#include "control/places.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::control {
namespace {

namespace fs = std::filesystem;

constexpr char kLiving[] = ".json";
constexpr char kTombstone[] = ".deleted";
// A VM's name may have 127 bytes, and a pod's may have far more.
constexpr size_t kLongestStem = 120;

fs::path file_of(const fs::path& state_folder, std::string holder) {
  std::ranges::replace(holder, '/', '%');
  return state_folder / kEnrolmentsFolderName / (holder + kLiving);
}

fs::path tombstone_of(const fs::path& state_folder, const Enrolment& enrolment) {
  return state_folder / kEnrolmentsFolderName / (std::to_string(enrolment.netns_cookie) + kTombstone);
}

using Addresses = std::vector<std::string>;

// Whether it has outlived the container that owned its network, and the engine has removed the link since.
bool is_stranded(const Enrolment& enrolment) try {
  if (!enrolment.is_heir || !is_alive(enrolment)) return false;
  const base::Descriptor netns = sockets::open_netns(enrolment.vm.netns);
  return without(enrolment.vm.addresses, sockets::addresses_of_netns(netns.get(), sockets::Reach::kAny)) ==
         enrolment.vm.addresses;
} catch (const std::runtime_error&) {
  return false;
}

std::vector<Enrolment> read_files(const fs::path& state_folder, const char* extension) {
  std::vector<Enrolment> all;
  std::error_code absent;
  for (const auto& entry : fs::directory_iterator(state_folder / kEnrolmentsFolderName, absent)) {
    if (entry.path().extension() != extension) continue;
    try {
      Enrolment& read = all.emplace_back(nlohmann::json::parse(base::read_file(entry.path())));
      if (!read.joined && read.addresses.empty()) read.addresses = read.vm.addresses;
    } catch (const std::exception&) {
      // It has just been withdrawn, or is damaged. That must not keep the others from working.
    }
  }
  return all;
}

struct AgentsVms {
  std::set<std::string> names;  // see Enrolments::names_at_agent
  bool has_path = false;        // one of them was registered by a path that now names the namespace
};

AgentsVms vms_at_agent(const fs::path& state_folder, const fs::path& own_netns) try {
  AgentsVms vms;
  const nlohmann::json status = Client::if_running(state_folder).status();
  for (const auto& vm : status.at("vms")) {
    std::error_code absent;
    const bool is_there = fs::equivalent(vm.value("netns", ""), own_netns, absent);
    if (is_there && vm.value("discovered", false)) continue;
    vms.names.insert(vm.at("name").get<std::string>());
    vms.has_path |= is_there;
  }
  return vms;
} catch (const std::runtime_error&) {
  return {};  // an agent that is away or frozen adds a number itself
}

// The VM that has the namespace, unless it is only discovery's.
std::optional<VmSpec> occupant_of(const fs::path& state_folder, uint64_t netns_cookie) try {
  const nlohmann::json vm =
      Client::if_running(state_folder).call("occupant", {{"netns_cookie", netns_cookie}});
  return vm.contains("name") ? std::optional(vm.get<VmSpec>()) : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace

Addresses without(Addresses all, const Addresses& some) {
  std::erase_if(all, [&](const std::string& each) { return std::ranges::count(some, each) > 0; });
  return all;
}

std::vector<Enrolment> read_enrolments(const fs::path& state_folder) {
  return read_files(state_folder, kLiving);
}

std::vector<Enrolment> read_tombstones(const fs::path& state_folder) {
  return read_files(state_folder, kTombstone);
}

bool is_alive(const Enrolment& enrolment) try {
  return sockets::cookie_of_netns(sockets::open_netns(enrolment.vm.netns).get()) == enrolment.netns_cookie;
} catch (const std::runtime_error&) {
  return false;
}

std::string free_name(const std::string& wanted, const std::function<bool(const std::string&)>& is_taken) {
  std::string name = wanted;
  for (int number = 2; is_taken(name); ++number) name = fmt::format("{}-{}", wanted, number);
  return name;
}

Enrolments::Enrolments(fs::path state_folder) : state_folder_(std::move(state_folder)) {
  base::make_lockable_folder(state_folder_ / kEnrolmentsFolderName);
  lock_ = base::open_file(state_folder_ / kEnrolmentsFolderName, O_RDONLY);
  base::check(flock(lock_.get(), LOCK_EX), "cannot lock the list of containers");
  has_only_agent_ = faccessat(lock_.get(), ".", W_OK, 0) != 0 && has_running_agent(state_folder_);
  if (has_only_agent_) return;
  all_ = read_enrolments(state_folder_);
  for (const Enrolment& each : read_tombstones(state_folder_)) {
    if (!is_alive(each)) fs::remove(tombstone_of(state_folder_, each));
  }
}

std::optional<Enrolment> Enrolments::find(const std::string& holder) const {
  const auto found = std::ranges::find(all_, holder, &Enrolment::holder);
  return found == all_.end() ? std::nullopt : std::optional(*found);
}

bool Enrolments::recall(const std::string& holder, uint64_t netns_cookie) try {
  const size_t known = all_.size();
  const nlohmann::json request{{"holder", holder}, {"netns_cookie", netns_cookie}};
  for (const Enrolment each : Client::if_running(state_folder_).call("recall_enrolments", request)) {
    if (!find(each.holder)) store(all_.emplace_back(each));
  }
  return all_.size() > known;
} catch (const std::runtime_error&) {
  return false;
}

std::optional<Enrolment> Enrolments::find_or_recall(const std::string& holder) {
  if (!find(holder)) recall(holder, 0);
  return find(holder);
}

// For a change that leaves the VM as it is. An agent that misses it reads the files when it starts.
void Enrolments::note_with_agent(const Enrolment& enrolment, const std::string& command) const try {
  tell(command, enrolment);
} catch (const std::runtime_error&) {
  // It is not running, or is of an earlier release.
}

void Enrolments::erase_if(const std::function<bool(const Enrolment&)>& chosen) {
  std::erase_if(all_, [&](const Enrolment& each) {
    if (!chosen(each)) return false;
    if (!has_only_agent_) fs::remove(file_of(state_folder_, each.holder));
    return true;
  });
}

// A full disk must not keep the news from the agent. But its copy is asked for only if a file is missing, so
// a namespace's other files would pass for the whole.
void Enrolments::store(const Enrolment& enrolment) const try {
  if (!has_only_agent_)
    base::replace_file(file_of(state_folder_, enrolment.holder), nlohmann::json(enrolment).dump());
} catch (const std::system_error& error) {
  const bool is_full = error.code().value() == ENOSPC || error.code().value() == EDQUOT;
  const auto is_kin = [&](const Enrolment& each) { return each.netns_cookie == enrolment.netns_cookie; };
  if (!is_full || !has_running_agent(state_folder_) ||
      std::ranges::any_of(read_enrolments(state_folder_), is_kin))
    throw;
}

void Enrolments::set_addresses(uint64_t cookie, const Addresses& addresses) {
  for (Enrolment& each : all_) {
    if (each.netns_cookie != cookie || each.vm.addresses == addresses) continue;
    each.vm.addresses = addresses;
    store(each);
  }
}

nlohmann::json Enrolments::tell(const std::string& command, const Enrolment& enrolment,
                                const nlohmann::json& more) const {
  nlohmann::json request = enrolment.vm;
  request["container"] = enrolment.netns_cookie;
  request["enrolments"] = nlohmann::json::array();
  for (const Enrolment& each : all_) {
    if (each.netns_cookie == enrolment.netns_cookie) request["enrolments"].push_back(each);
  }
  request["restored_as"] = restored_as_;
  request.update(more);
  return Client::if_running(state_folder_).call(command, request);
}

void Enrolments::end(const Enrolment& enrolment, bool loses_link) const {
  tell("remove", enrolment, {{"crashed", true}, {"ended", true}, {"disconnected", loses_link}});
}

// The next agent would take a missing file for a lost one, since the namespace shows nothing of the end.
void Enrolments::vacate(const Enrolment& enrolment) const {
  const fs::path tombstone = tombstone_of(state_folder_, enrolment);
  try {
    base::replace_file(tombstone, nlohmann::json(enrolment).dump());
  } catch (const std::system_error&) {
    // A full disk must not keep the news from a running agent.
  }
  tell("remove", enrolment);
  if (!has_only_agent_) fs::remove(tombstone);
}

bool Enrolments::set_tenant(uint64_t cookie, const std::string& tenant) {
  std::vector<Enrolment> changed;
  for (Enrolment& each : all_) {
    if (each.netns_cookie == cookie && std::exchange(each.vm.tenant, tenant) != tenant)
      changed.push_back(each);
  }
  try {
    for (const Enrolment& each : changed) store(each);
  } catch (const std::system_error&) {
    tell("add", changed.at(0));  // a bad disk must not leave it with the other tenant
    throw;
  }
  return !changed.empty();
}

// For a namespace in which no container runs yet. The caller adds the VM again.
void Enrolments::rename(uint64_t cookie, const VmSpec& vm) {
  const auto first = std::ranges::find(all_, cookie, &Enrolment::netns_cookie);
  const Enrolment old = *first;
  const std::string name = name_for(vm.name, names_at_agent(vm.netns));
  try {
    tell("remove", old);
  } catch (const std::runtime_error&) {
    // A frozen agent does it later, and the next one goes by the files.
  }
  for (Enrolment& each : all_) {
    if (each.netns_cookie != cookie) continue;
    each.vm.name = name;
    store(each);
  }
}

// Removes dead containers that have the name or an address of `vm`. They are left behind by a runtime that
// was killed before it could report their end. Stranded sidecars give up the name too.
void Enrolments::clear_leftovers(const VmSpec& vm) {
  for (const Enrolment& old : std::vector(all_)) {
    const bool shares_address =
        old.vm.tenant == vm.tenant &&
        std::ranges::find_first_of(old.vm.addresses, vm.addresses) != old.vm.addresses.end();
    const bool stranded = old.vm.name == vm.name && is_stranded(old);
    if (!stranded && ((old.vm.name != vm.name && !shares_address) || is_alive(old))) continue;
    erase_if([&](const Enrolment& each) {
      return each.holder == old.holder || (stranded && each.netns_cookie == old.netns_cookie);
    });
    try {
      end(old);
    } catch (const std::runtime_error&) {
      // The agent finds that out when it is told of `vm`.
    }
  }
}

std::set<std::string> Enrolments::names_at_agent(const fs::path& own_netns) const {
  return vms_at_agent(state_folder_, own_netns).names;
}

// Names must differ, since the agent takes a second VM of the same name for a restart of the first.
std::string Enrolments::name_for(const std::string& wanted, std::set<std::string> taken) const {
  for (const Enrolment& each : all_) taken.insert(each.vm.name);
  return free_name(wanted.substr(0, kLongestStem),
                   [&](const std::string& name) { return taken.contains(name); });
}

// NOLINTNEXTLINE(misc-no-recursion): it starts again when the agent has made up for lost files
void Enrolments::enrol(const std::string& holder, const std::string& network, const VmSpec& vm,
                       const Choices& chosen) {
  const uint64_t cookie = sockets::cookie_of_netns(sockets::open_netns(vm.netns).get());
  restored_as_ = chosen.incarnation;
  const auto is_replaced = [&](const Enrolment& earlier) {
    return earlier.netns_cookie != cookie ||
           (earlier.reloader != 0 && !(without(earlier.addresses, vm.addresses).empty() &&
                                       without(vm.addresses, earlier.vm.addresses).empty()));
  };
  if (const auto earlier = find(holder); earlier && is_replaced(*earlier)) {
    if (has_running_agent(state_folder_)) withdraw(holder);
    erase_if([&](const Enrolment& each) { return each.holder == holder; });
  }
  mark_for_reload(holder, 0);
  // A link whose address has been given to another is not coming back.
  for (const Enrolment& each : std::vector(all_)) {
    if (each.reloader != 0 && each.netns_cookie != cookie && each.vm.tenant == vm.tenant &&
        without(each.addresses, vm.addresses) != each.addresses && has_running_agent(state_folder_))
      withdraw(each.holder);
  }
  if (const auto repeated = find(holder); repeated && !repeated->addresses.empty())
    return void(tell("add", *repeated));
  Enrolment enrolment{holder,
                      network,
                      vm,
                      cookie,
                      false,
                      vm.addresses,
                      0,
                      false,
                      chosen.alias.empty() ? vm.name : chosen.alias.substr(0, kLongestStem),
                      chosen.tenant,
                      chosen.is_infra,
                      chosen.brings_order,
                      chosen.order_stamp,
                      chosen.pid};
  erase_if([&](const Enrolment& each) { return each.holder == holder; });
  const auto is_others = [&](const Enrolment& each) {
    return each.netns_cookie == cookie && each.network.empty();
  };
  const bool is_first_container = std::ranges::none_of(all_, is_others);
  const auto first = std::ranges::find(all_, cookie, &Enrolment::netns_cookie);
  const bool has_chosen =
      std::ranges::any_of(all_, [&](const Enrolment& each) { return is_others(each) && each.chose_tenant; });
  // A container that has lost all its networks takes the next one's tenant, unless it has chosen its own.
  const bool is_reconnected = !network.empty() && first != all_.end() && first->vm.addresses.empty();
  // A pod's infra container comes first, but chooses nothing for the others.
  const bool is_first_to_choose = !has_chosen && std::ranges::none_of(all_, [&](const Enrolment& each) {
    return is_others(each) && each.runs_programs();
  });
  const bool gives_tenant = is_reconnected ? !has_chosen : chosen.tenant && is_first_to_choose;
  const bool changes_tenant = gives_tenant && set_tenant(cookie, vm.tenant);
  const bool changes_name =
      chosen.name && is_first_container && std::ranges::any_of(all_, [&](const Enrolment& each) {
        return each.netns_cookie == cookie && each.vm.name != vm.name;
      });
  if (changes_name) rename(cookie, vm);
  const bool changes_vm = changes_name || changes_tenant;
  if (first != all_.end()) {
    enrolment.joined = true;
    enrolment.vm = first->vm;
    enrolment.vm.netns = vm.netns;
    if (enrolment.vm.tenant != vm.tenant) enrolment.order_stamp = 0;
    // A container that comes after the plugin may have networks without it. One that joins another could
    // bring addresses that the other has given itself.
    const bool brings = !network.empty() || (is_first_container && vm.tenant == first->vm.tenant);
    enrolment.addresses = brings ? without(vm.addresses, first->vm.addresses) : Addresses();
    if (!enrolment.addresses.empty() && vm.tenant != first->vm.tenant && !is_reconnected) {
      base::fail(
          "{} is in the tenant {}, so its connections on the network {} stay on TCP: give both the same "
          "tenant",
          first->vm.name, first->vm.tenant, network);
    }
    std::ranges::copy(enrolment.addresses, std::back_inserter(enrolment.vm.addresses));
  } else {
    clear_leftovers(vm);
    const auto [names, has_path] = vms_at_agent(state_folder_, vm.netns);
    if (!names.empty() && !std::exchange(has_recalled_namespace_, true) && recall(holder, cookie))
      return enrol(holder, network, vm, chosen);
    enrolment.vm.name = name_for(vm.name, names);
    // It runs in an operator's VM, which a file would register again under another name.
    if (const auto occupant =
            network.empty() && has_path ? occupant_of(state_folder_, cookie) : std::nullopt) {
      if (chosen.tenant && occupant->tenant != vm.tenant)
        base::fail("it shares the network of {}, and so its tenant {}", occupant->name, occupant->tenant);
      return;
    }
    // It makes no VM, and only holds the tenant for any that comes later.
    if (chosen.only_joins || (vm.addresses.empty() && network.empty())) {
      enrolment.addresses = enrolment.vm.addresses = {};
      store(all_.emplace_back(enrolment));
      return note_with_agent(enrolment, "note_choice");
    }
  }
  store(all_.emplace_back(enrolment));
  set_addresses(cookie, enrolment.vm.addresses);
  if (changes_tenant && !is_first_container && !is_reconnected) {
    // The infra container's path outlasts this one's. A pod with no address has no VM.
    const auto infra = std::ranges::find_if(all_, is_others);
    if (infra->vm.addresses.empty()) return note_with_agent(enrolment, "note_choice");
    return void(tell("add", *infra, {{"incarnation", chosen.incarnation}}));
  }
  if (!enrolment.joined || !enrolment.addresses.empty() || changes_vm)
    return void(
        tell("add", enrolment, {{"incarnation", !enrolment.joined || changes_vm ? chosen.incarnation : 0}}));
  note_with_agent(enrolment);
  if (chosen.tenant && enrolment.vm.tenant != vm.tenant)
    base::fail("it shares the network of {}, and so its tenant {}", enrolment.vm.name, enrolment.vm.tenant);
}

void Enrolments::mark_for_reload(const std::string& holder, int reloader) {
  if (reloader != 0) find_or_recall(holder);
  const auto found = std::ranges::find(all_, holder, &Enrolment::holder);
  if (found != all_.end() && std::exchange(found->reloader, reloader) != reloader) store(*found);
}

bool Enrolments::suspend(const std::string& holder) {
  const std::optional<Enrolment> leaving = find_or_recall(holder);
  if (!leaving) return true;
  const auto shares_namespace = [&](const Enrolment& each) {
    return each.netns_cookie == leaving->netns_cookie;
  };
  const auto runs_on = [&](const Enrolment& each) {
    return shares_namespace(each) && each.network.empty() && each.holder != holder && is_alive(each);
  };
  if (std::ranges::any_of(all_, runs_on)) return !withdraw(holder);
  erase_if(shares_namespace);
  vacate(*leaving);
  return true;
}

bool Enrolments::withdraw(const std::string& holder) {
  const std::optional<Enrolment> leaving = find_or_recall(holder);
  if (!leaving) return false;
  const bool is_dead = !is_alive(*leaving);
  withdraw(*leaving);
  // The file may be from a backup, and the agent have a later run of the container.
  if (const auto later = is_dead ? find_or_recall(holder) : std::nullopt) withdraw(*later);
  return true;
}

void Enrolments::withdraw(const Enrolment& leaving) {
  const uint64_t cookie = leaving.netns_cookie;
  const bool takes_link = !leaving.network.empty() && !leaving.addresses.empty();
  const auto shares_namespace = [cookie](const Enrolment& each) { return each.netns_cookie == cookie; };
  erase_if([&](const Enrolment& each) { return each.holder == leaving.holder; });
  // The one whose path the agent has comes first.
  std::ranges::stable_sort(all_, {}, &Enrolment::joined);
  const auto found = std::ranges::find_if(
      all_, [&](const Enrolment& each) { return shares_namespace(each) && is_alive(each); });
  if (found == all_.end()) {
    erase_if(shares_namespace);
    // A namespace that someone else made may have other programs in it, whose connections must go on. One
    // that is named by a process is the container's own, which a forced delete is about to kill.
    const bool is_own = leaving.vm.netns.starts_with("/proc/");
    takes_link || is_own || !is_alive(leaving) ? end(leaving, takes_link) : vacate(leaving);
    return;
  }
  // The agent must have a path to the namespace that it can open again when it restarts.
  if (!leaving.joined) {
    found->joined = false;
    found->is_heir = leaving.network.empty();
    store(*found);
  }
  Enrolment heir = *found;
  const Addresses lost =
      takes_link
          ? leaving.addresses
          : without(heir.vm.addresses, sockets::addresses_of_netns(sockets::open_netns(heir.vm.netns).get()));
  heir.vm.addresses = without(heir.vm.addresses, lost);
  // A running container may get another network, and must then have the name and tenant that it chose.
  const bool may_reconnect =
      (takes_link && heir.network.empty()) || std::ranges::any_of(all_, [&](const Enrolment& each) {
        return shares_namespace(each) && each.chose_tenant && is_alive(each);
      });
  heir.vm.addresses.empty() && !may_reconnect ? erase_if(shares_namespace)
                                              : set_addresses(cookie, heir.vm.addresses);
  if (!lost.empty()) {
    // A VM ends with all its addresses, so the others go on as its next run. That would be on rings, which
    // one that has departed must not be.
    if (heir.vm.addresses.empty() ||
        !tell("add", heir, {{"addresses", lost}, {"withdraws", true}}).value("departed", false))
      end(heir, takes_link);
  }
  if (!heir.vm.addresses.empty())
    !lost.empty() || !leaving.joined
        ? void(tell("add", heir,
                    {{"withdraws", true}, {"disconnected_from", takes_link ? lost : Addresses()}}))
        : note_with_agent(heir);
}

}  // namespace nearwire::control
