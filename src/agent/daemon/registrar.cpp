#include "agent/daemon/registrar.hpp"

#include "agent/daemon/subjects.hpp"
#include "agent/fleet/tenant_names.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "base/standstill.hpp"
#include "control/places.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::agent {
namespace {

using nlohmann::json;

void check_namespace(const json& request) {
  if (!request.contains("netns_cookie")) return;
  const std::string path = request.at("netns");
  if (request.at("netns_cookie") != sockets::cookie_of_netns(sockets::open_netns(path).get()))
    base::fail("{} names another namespace for the agent: give a path such as /proc/PID/ns/net", path);
}

// The containers that have started during a leave are only in their files.
std::vector<control::Enrolment> filed_in(const std::filesystem::path& state_folder, uint64_t netns_cookie) {
  auto files = base::try_without_stalling(std::bind(control::read_enrolments, state_folder));
  if (!base::is_ready(files))
    base::fail("{} has stalled, so this VM's tenant is unknown", state_folder.native());
  std::vector<control::Enrolment> found = files.get();
  std::erase_if(found, [&](const control::Enrolment& each) { return each.netns_cookie != netns_cookie; });
  return found;
}

// The fields to add to the answer.
json warning_about(const std::string& name, const std::string& tenant) {
  if (!fleet::is_unknown_tenant(tenant)) return json::object();
  log::warning("tenant_in_doubt", {{"name", name}});
  return {{"warning", fmt::format("the tenant of {} is not known here, so it shares memory with nobody: give "
                                  "--tenant, or --tenant '' if it has none",
                                  name)}};
}

bool is_next_run(const control::VmSpec& vm, const control::VmSpec& earlier) {
  return vm.name == earlier.name &&
         (vm.incarnation != 0 ? vm.incarnation > earlier.incarnation
                              : vm.pid != 0 && earlier.pid != 0 && vm.pid != earlier.pid);
}

json warning_about_kind(const std::string& subject, const Registry& registry) {
  const std::string name = subject.substr(subject.find('/') + 1);
  const Vm* const vm = registry.named(name);
  if (vm == nullptr || subject != (vm->enrolments.empty() ? subject::kContainer : subject::kVm) + name)
    return json::object();
  return {{"warning", fmt::format("{} does not name the {} that runs here: that is {}{}", subject, name,
                                  vm->enrolments.empty() ? subject::kVm : subject::kContainer, name)}};
}

}  // namespace

Registrar::Registrar(asio::io_context& loop, std::filesystem::path state_folder, const Settings& settings,
                     Store& store, Records& records, Registry& registry, fleet::CrashMonitor& crashes,
                     std::function<void()> save)
    : loop_(loop),
      state_folder_(std::move(state_folder)),
      settings_(settings),
      records_(records),
      registry_(registry),
      crashes_(crashes),
      save_(std::move(save)),
      tenants_(store.records(), registry, records),
      orders_(store.records(), registry, tenants_, records),
      containers_(loop, registry, orders_, records.removed_containers),
      checkpoints_(loop, registry, crashes, state_folder_, store.folder(), [this] {
        if (!records_.adjustments.has_left) find_vms();
      }) {}

void Registrar::recover() {
  registry_.in_one_step([this] {
    for (const VmRecord& vm : std::exchange(records_.vms, {})) {
      // Discovery would find a departed VM again, as a present one.
      if (!vm.discovered || vm.departed) continue;
      if (!settings_.discovery_enabled ||
          (vm.spec.tenant != settings_.discovery_tenant && vm.spec.tenant != tenants_.tenant_of(vm.spec, {})))
        registry_.remove(vm.spec.name);
    }
  });
  if (records_.adjustments.is_being_removed) return_from_removal();
}

void Registrar::note_gone(const std::string& name, uint64_t admission, bool unseen) {
  if (!registry_.members().contains(name) || registry_.vm(name).admission != admission) return;
  if (discovery_) discovery_->note_removal(name);
  registry_.note_gone(name, admission, unseen);
}

// A worker starts after such a leave only if the removal was cut short.
void Registrar::return_from_removal() {
  const std::set<uint64_t> cookies = records_.adjustments.left_for_removal;
  for (const VmRecord& vm : registry_.released()) {
    try {
      if (cookies.contains(vm.netns_cookie)) registry_.admit(vm.spec, Registry::Entrance::kAdded);
    } catch (const std::exception& error) {
      log::warning("vm_not_restored", {{"vm", vm.spec.name}, {"error", error.what()}});
    }
  }
  note_leave(false, false);
}

// An operator's own leave outlasts a removal's.
void Registrar::note_leave(bool on, bool for_removal) {
  Adjustments& adjusted = records_.adjustments;
  if (on && for_removal && adjusted.has_left) return;
  adjusted.has_left = on;
  adjusted.is_being_removed = on && for_removal;
  adjusted.left_for_removal.clear();
  for (const auto& [name, vm] : registry_.members()) {
    if (adjusted.is_being_removed && !vm->discovered && vm->enrolments.empty())
      adjusted.left_for_removal.insert(vm->netns_cookie);
  }
}

std::optional<std::string> Registrar::tenant_for_discovery(const std::string& name,
                                                           uint64_t netns_cookie) const {
  const std::string& usual = settings_.discovery_tenant;
  if (const Order* const order = orders_.with_tenant(netns_cookie))
    return order->tenant == usual ? std::optional(usual) : std::nullopt;
  const std::string tenant = tenants_.tenant_of({name, "", {}, usual}, {}).value_or(usual);
  if (fleet::is_unknown_tenant(tenant) || !containers_.without_vm(netns_cookie).empty()) return std::nullopt;
  return tenant;
}

void Registrar::find_vms() {
  enrolments_ = base::try_without_stalling([folder = state_folder_] {
    return Containers::Files{control::read_enrolments(folder), control::read_tombstones(folder)};
  });
  admit_waiting_containers();
  if (settings_.discovery_enabled && !discovery_)
    discovery_.emplace(
        loop_, registry_, settings_.discovery_folder, records_.crashed_namespaces,
        [this](const std::string& name, uint64_t cookie) { return tenant_for_discovery(name, cookie); });
}

void Registrar::leave(bool on, bool for_removal) {
  note_leave(on, for_removal);
  if (!on) return find_vms();
  discovery_.reset();
  enrolments_ = {};
  registry_.in_one_step([this] {
    for (const VmRecord& vm : registry_.records()) {
      if (registry_.vm(vm.spec.name).is_here() && !vm.spec.netns.empty()) registry_.release(vm.spec.name);
    }
  });
}

void Registrar::admit_waiting_containers() {
  if (!base::is_ready(enrolments_)) return;
  Containers::Files files = enrolments_.get();
  if (!settings_.discovery_enabled) checkpoints_.put_off_filed(files.enrolments);
  std::erase_if(files.enrolments,
                [this](const auto& each) { return checkpoints_.is_put_off(each.netns_cookie); });
  containers_.catch_up(files);
}

void Registrar::prepare(json& request) {
  if (!request.contains("container")) return;
  const uint64_t cookie = request["container"];
  request["name"] = containers_.name_of(request.at("name"), cookie);
  if (!request.contains("enrolments")) return;
  request["had_choice"] = containers_.has_choice(cookie) && !containers_.is_removed(cookie) &&
                          !records_.crashed_namespaces.contains(cookie);
  containers_.note_choice(cookie, request["enrolments"]);
}

bool Registrar::obey(const std::string& command, const json& request, const Respond& respond) {
  // The operator's tenant travels with the images.
  json travels = json::object();
  const Vm* const dumped = command == "checkpoint" ? registry_.named(request.at("name")) : nullptr;
  const Order* const order = dumped != nullptr ? orders_.with_tenant(dumped->netns_cookie) : nullptr;
  if (order != nullptr && order->tenant != control::machines_tenant()) {
    travels = {{"has_tenant", true},
               {"tenant", order->tenant},
               {"order_stamp", tenants_.serial_of(order->tenant, dumped->enrolments)}};
  } else if (dumped != nullptr) {
    travels = {{"tenant", dumped->spec.tenant}};
  }
  if (checkpoints_.obey(command, request, adding(travels, respond))) return true;
  const std::optional<json> result = carry_out(command, request);
  if (result) respond([&] { return *result; });
  return result.has_value();
}

std::optional<json> Registrar::carry_out(const std::string& command, const json& request) {
  if (command == "arrive" && request.value("netns", "").empty())
    return json{{"incarnation", registry_.roll_back_departure(request.at("name"))}};
  if (command == "add") return add(request, Registry::Entrance::kAdded);
  if (command == "arrive") return add(request, Registry::Entrance::kArrived);
  if (command == "note_enrolments") return note_enrolments(request);
  if (command == "occupant") {
    const Vm* const vm = registry_.in_namespace(request.at("netns_cookie"));
    return vm != nullptr && !vm->discovered ? json(vm->spec) : json::object();
  }
  if (command == "recall_holders") return json(containers_.holders_on(request.at("network")));
  if (command == "recall_enrolments")
    return json(containers_.enrolled_with(request.at("holder"), request.value("netns_cookie", uint64_t{0})));
  if (command == "tenants") return json(tenants_.all());
  if (command == "set_tenant") {
    tenants_.set(request.at("subject"), request.at("tenant"));
    return warning_about_kind(request.at("subject"), registry_);
  } else if (command == "unset_tenant") {
    orders_.unset(request.at("subject"));
  } else if (command == "remove") {
    remove(request);
  } else if (command != "note_choice") {  // which `prepare` does for every command
    return std::nullopt;
  }
  return json::object();
}

Respond Registrar::follow_machine(json& request, bool is_known, const Respond& respond) {
  const std::string command = request.at("command");
  const std::string name = request.value("name", "");
  const bool stops = command == "remove" && !request.value("crashed", false);
  if (command != "add" && command != "arrive" && !stops) return respond;
  json more = json::object();
  if (const auto tenant = tenants_.tenant_of({name, "", {}, ""}, {});
      tenant && !is_known && request.value("keeps_tenant", false)) {
    request["tenant"] = *tenant;
    more = warning_about(name, *tenant);
  }
  return adding(more, [=, this](const auto& result) {
    const Vm* const vm = registry_.named(name);
    if (vm != nullptr && vm->supplier != nullptr && !fleet::is_unknown_tenant(vm->spec.tenant))
      tenants_.declare(vm->spec, {});
    if (vm == nullptr && stops) tenants_.note_removal(name);
    respond(result);
  });
}

// An arrival that names no tenant has the one that is declared here or that its namespace has, unless the
// fleet knows this run under another. Only a checkpoint can say that it has none.
std::optional<std::string> Registrar::tenant_of_arrival(const control::VmSpec& vm,
                                                        const Enrolments& enrolments, bool had_none) const {
  const Vm* const departed = registry_.named(vm.name);
  if (departed != nullptr && departed->spec.incarnation == vm.incarnation) return departed->spec.tenant;
  const std::set<uint64_t> keys = vm.incarnation != 0 ? registry_.tenants_of_run(vm) : std::set<uint64_t>();
  const auto fits = [&](const std::string& tenant) {
    return keys.empty() || keys.contains(fleet::key_of_tenant(tenant));
  };
  if (auto declared = tenants_.tenant_of(vm, enrolments); declared && fits(*declared)) return declared;
  if (!fits(vm.tenant)) return fleet::unknown_tenant(*keys.begin());
  if (had_none || !vm.tenant.empty()) return std::nullopt;
  return fleet::unknown_tenant(fleet::key_of_tenant(vm.tenant));
}

// A runtime, the CNI plugin and a service's drop-in register by themselves, and yield to the operator.
json Registrar::add(const json& request, Registry::Entrance entrance) {
  const bool is_containers = request.contains("container");
  const bool is_automatic = is_containers || request.value("automatic", false);
  auto enrolments = request.value("enrolments", Enrolments());
  if (is_containers && containers_.stays_removed(request["container"], enrolments)) {
    save_();
    return {{"incarnation", 0}};
  }
  // A container's file registers it when the leave is undone.
  if (records_.adjustments.has_left && is_automatic && !registry_.members().contains(request.at("name"))) {
    if (is_containers) containers_.forget_removal(request["container"]);
    save_();
    return {{"incarnation", 0}};
  }
  check_namespace(request);
  check_range(request, "pid", std::numeric_limits<int>::max());
  check_range(request, "incarnation", UINT64_MAX);
  auto spec = request.get<control::VmSpec>();
  const uint64_t cookie = Netns(spec.netns).cookie;
  if (is_automatic && !is_containers && orders_.is_removed(cookie)) return {{"incarnation", 0}};
  const Vm* const earlier = registry_.in_namespace(cookie);
  if (!is_containers) {
    enrolments = earlier != nullptr ? earlier->enrolments : checkpoints_.put_off_in(cookie);
    if (records_.adjustments.has_left && !is_automatic && earlier == nullptr && enrolments.empty())
      enrolments = filed_in(state_folder_, cookie);
  }
  const Enrolments inhabitants = enrolments.empty() ? containers_.without_vm(cookie) : enrolments;

  const bool names_tenant = !request.value("keeps_tenant", !request.contains("tenant"));
  const bool starts = !is_automatic && inhabitants.empty() && entrance == Registry::Entrance::kAdded &&
                      (earlier == nullptr || (earlier->is_here() && is_next_run(spec, earlier->spec)));
  if (starts && !names_tenant) orders_.renew(spec, cookie);
  const Order* const order = orders_.with_tenant(cookie);
  const bool is_ordered =
      order != nullptr && (is_automatic || !order->holders.empty() || order->name == spec.name);
  std::optional<std::string> declared;
  if (!names_tenant) {
    if (!inhabitants.empty()) spec.tenant = inhabitants[0].vm.tenant;
    if (is_ordered) spec.tenant = order->tenant;
    if (earlier != nullptr && (!starts || earlier->discovered)) spec.tenant = earlier->spec.tenant;
    if (!is_ordered && (earlier == nullptr || earlier->discovered || starts)) {
      declared = entrance == Registry::Entrance::kArrived
                     ? tenant_of_arrival(spec, inhabitants, request.value("had_no_tenant", false))
                     : tenants_.tenant_of(spec, inhabitants);
      // The namespace has had a tenant under another name.
      if (!declared && starts && order != nullptr && order->tenant != spec.tenant)
        declared = fleet::unknown_tenant(fleet::key_of_tenant(order->tenant));
    }
  } else if (request.value("tenant_is_checkpoints", false) && inhabitants.empty()) {
    const std::optional<std::string> here = tenants_.tenant_of(spec, {});
    if (here && !fleet::is_unknown_tenant(*here) && *here != spec.tenant)
      declared = fleet::unknown_tenant(fleet::key_of_tenant(spec.tenant));
  }
  spec.tenant = declared.value_or(spec.tenant);

  if (is_containers) {
    orders_.amend(spec, cookie, enrolments);
  } else if (is_automatic) {
    spec.name = containers_.name_of(spec.name, cookie, false);
    orders_.amend(spec, cookie);
  }
  if (spec.incarnation == 0 && checkpoints_.is_put_off(cookie))
    spec.incarnation = request.value("restored_as", uint64_t{0});
  // Discovery would register it meanwhile, with another tenant.
  if (checkpoints_.put_off(spec, cookie, is_containers && !discovery_ ? enrolments : Enrolments()))
    return {{"incarnation", 0}};
  if (spec.incarnation == 0) spec.incarnation = checkpoints_.incarnation_for(spec, request);
  checkpoints_.note_registration(spec, request);
  if (is_containers) {
    containers_.admit(spec, cookie);
  } else {
    containers_.make_way_for(spec);
    registry_.admit(spec, entrance);
  }
  if (auto at_removal = containers_.forget_removal(cookie); enrolments.empty())
    enrolments = std::move(at_removal);
  if (!enrolments.empty()) registry_.note_enrolments(spec.name, enrolments);
  const Vm& added = registry_.vm(spec.name);
  for (const std::string address : request.value("disconnected_from", json::array()))
    crashes_.note_disconnection(spec.name, sockets::Address::parse(address));
  // A container's own choice ends with it, as an order would not.
  const bool keeps_choice = !names_tenant && enrolments.empty() && !inhabitants.empty() &&
                            inhabitants[0].vm.tenant == spec.tenant && order == nullptr;
  if (!is_automatic && !keeps_choice)
    orders_.note(added.record(), names_tenant || declared, declared && !fleet::is_unknown_tenant(*declared));
  if (!is_automatic && names_tenant && !declared) tenants_.declare(added.spec, inhabitants);
  save_();
  json answer = warning_about(spec.name, declared.value_or(""));
  answer["incarnation"] = added.spec.incarnation;
  answer["departed"] = added.is_away();
  return answer;
}

// A container with a declared tenant may start after another in its namespace.
json Registrar::note_enrolments(const json& request) {
  const uint64_t cookie = request.value("container", uint64_t{0});
  if (checkpoints_.is_put_off(cookie)) return add(request, Registry::Entrance::kAdded);
  const std::string name = request.at("name");
  const Enrolments enrolments = request.at("enrolments");
  if (containers_.stays_removed(cookie, enrolments)) save_();
  registry_.note_enrolments(name, enrolments);
  if (registry_.members().contains(name)) containers_.follow_declarations(registry_.vm(name));
  return json::object();
}

void Registrar::remove(const json& request) {
  using enum fleet::Exit;
  const std::string name = request.at("name");
  const fleet::Exit exit = request.value("disconnected", false) ? kDisconnected
                           : request.value("ended", false)      ? kEnded
                           : request.value("crashed", false)    ? kCrashed
                                                                : kStopped;
  if (request.value("as_holder", false) && containers_.has_outlived_holder(name)) return;
  const bool was_ordered = orders_.with_tenant(request.value("container", uint64_t{0})) != nullptr;
  if (!request.contains("container")) {
    containers_.note_removal(name);
    const Vm* const named = registry_.named(name);
    if (named != nullptr && named->enrolments.empty()) orders_.note_removal(named->record());
    if (exit == kStopped && (named == nullptr || named->enrolments.empty())) tenants_.note_removal(name);
  } else if (request.value("enrolments", json::array()).empty()) {
    containers_.forget_removal(request["container"]);
    exit == kDisconnected ? orders_.lapse(request["container"])
                          : orders_.end_with_containers(request["container"], {});
  }
  if (discovery_) discovery_->note_removal(name);
  if (discovery_ && request.value("crashed", false)) discovery_->expect_next_run(name);
  save_();
  const Vm* const vm = registry_.named(name);
  if (vm != nullptr && request.value("container", vm->netns_cookie) != vm->netns_cookie) return;
  // One that names a tenant displaces discovery's VM even if it makes none.
  const bool was_visit = (vm != nullptr ? vm->is_here() : request.value("had_choice", false)) &&
                         exit == kStopped && request.contains("container") &&
                         request.value("enrolments", json::array()).empty();
  registry_.remove(name, exit);
  if (discovery_ && was_visit && !was_ordered) discovery_->find_again(request["container"]);
}

}  // namespace nearwire::agent
