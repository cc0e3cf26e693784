#include "agent/daemon/host.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include "agent/daemon/forgotten_vms.hpp"
#include "agent/reports/reports.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "base/standstill.hpp"
#include "control/fields.hpp"
#include "control/places.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::agent {
namespace {

using nlohmann::json;

constexpr int64_t kMostOffers = 131072;  // about 40 MiB of the agent's own memory

// A quarter is kept for control clients, the fleet and hand-backs.
int64_t descriptors_for_vms() {
  return sysconf(_SC_OPEN_MAX) / 4 * 3;
}

std::string text_of(const json& document) {
  return document.dump(-1, ' ', false, json::error_handler_t::replace) + '\n';
}

json parse_command(const std::string& line) {
  constexpr int kDeepest = 8;  // copying and printing JSON recurse
  json request = json::parse(line, [](int depth, json::parse_event_t, json& value) {
    if (depth > kDeepest) base::fail("bad request: nested too deeply");
    // The JSON library would cast a fraction or an oversized number to an integer, with no error.
    if (value.is_number_float()) base::fail("bad request: a number is not a 64-bit integer");
    return true;
  });
  control::check_fields(request, "number", {"version"});
  control::check_fields(request, "string", {"command", "name", "netns", "tenant", "to"});
  control::check_fields(request, "boolean", {"crashed", "fresh", "on"});
  control::check_fields(request, "array", {"addresses", "ports", "vms"});
  return request;
}

// The JSON library would cast a number to its field's type, with no error.
template <typename Field>
void check_range(const json& request, const char* key) {
  constexpr uint64_t kMost = std::numeric_limits<Field>::max();
  const json value = request.value(key, json());
  if (!value.is_null() && (!value.is_number_unsigned() || value.get<uint64_t>() > kMost))
    base::fail("bad request: {} must be a whole number from 0 to {}", key, kMost);
}

void check_namespace(const json& request) {
  if (!request.contains("netns_cookie")) return;
  const std::string path = request.at("netns");
  if (request.at("netns_cookie") != sockets::cookie_of_netns(sockets::open_netns(path).get()))
    base::fail("{} names another namespace for the agent: give a path such as /proc/PID/ns/net", path);
}

std::string answer_with(const std::function<json()>& result) try {
  return text_of({{"result", result()}});
} catch (const json::exception& error) {
  return text_of({{"error", fmt::format("bad request: {}", error.what())}});
} catch (const std::exception& error) {
  return text_of({{"error", error.what()}});
}

fleet::CrashMonitor::Registered incarnations_in(const Records& records) {
  fleet::CrashMonitor::Registered incarnations;
  for (const VmRecord& vm : records.vms)
    incarnations.emplace(vm.run_in_fleet(), vm.departed ? 0 : vm.spec.pid);
  for (const auto& machine : qemu::Machines::stored_in(records))
    incarnations.emplace(machine.run, machine.stage == qemu::Stage::kHere ? machine.vm.pid : 0);
  return incarnations;
}

std::map<std::string, std::string> files_to_publish(const Invocation& invocation,
                                                    const Configuration& configuration) {
  std::map<std::string, std::string> files{{kInvocationFileName, text_of(invocation)}};
  if (std::string addresses = configuration.addresses(); !addresses.empty())
    files[kAddressesFileName] = std::move(addresses);
  return files;
}

Host::Respond responder(Server::Reply reply) {
  return [reply = std::move(reply)](const auto& result) { reply(answer_with(result)); };
}

Host::Respond adding(const json& more, Host::Respond respond) {
  return [more = more.get<json::object_t>(), respond = std::move(respond)](const auto& result) {
    respond([&] {
      json whole = result();
      whole.update(more);
      return whole;
    });
  };
}

// For the answer to an `add` that has got its tenant by the VM's name. Empty if there was no doubt.
std::string warning_of_doubt(const Grant& earlier, const std::string& tenant) {
  if (earlier.tenant == tenant) return "";
  log::warning("tenant_in_doubt", {{"name", earlier.name}, {"tenants", json::array({earlier.tenant, ""})}});
  return fmt::format("an earlier {} had the tenant {}, so this one is in a tenant of its own: give --tenant",
                     earlier.name, earlier.tenant);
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

// A container that an operator has given a tenant may start after another in its namespace.
void inherit_from_joiner(Registry& registry, Orders& orders, Containers& containers,
                         const std::string& name) {
  if (!registry.members().contains(name)) return;
  const VmRecord vm = registry.vm(name).record();
  if (!registry.vm(name).is_here() || vm.enrolments.empty() || orders.with_tenant(vm.netns_cookie) != nullptr)
    return;
  control::VmSpec enrolled = vm.enrolments[0].vm;
  enrolled.name = name;
  enrolled.netns = vm.spec.netns;
  orders.amend(enrolled, vm.netns_cookie, vm.enrolments);
  if (orders.with_tenant(vm.netns_cookie) == nullptr || enrolled.tenant == vm.spec.tenant) return;
  control::VmSpec spec = vm.spec;
  spec.tenant = enrolled.tenant;
  spec.incarnation = 0;
  containers.admit(spec, vm.netns_cookie);
  registry.note_enrolments(name, vm.enrolments);
}

}  // namespace

Host::Host(asio::io_context& loop, const Briefing& briefing, const Configuration& configuration,
           int totals_file, Handlers handlers)
    : loop_(loop),
      state_folder_(briefing.invocation.state_folder),
      settings_(configuration.settings),
      restarts_(briefing.restarts),
      handlers_(std::move(handlers)),
      store_(loop, briefing, totals_file, files_to_publish(briefing.invocation, configuration)),
      records_(store_.records().read()),
      reports_(loop),
      quotas_{std::make_shared<Quota>(budget().value_or(AutomaticBudget::kLeast)),
              std::make_shared<Quota>(descriptors_for_vms()), std::make_shared<Quota>(kMostOffers)},
      totals_(totals_file),
      crashes_(configuration.fleet(), store_.folder(), incarnations_in(records_),
               [this, &loop](const std::string& name, uint64_t admission, bool unseen) {
                 asio::post(loop, [=, this] { note_gone(name, admission, unseen); });
               }),
      peer_finder_(loop, settings_, crashes_),
      rota_(loop, handlers_.delayed),
      link_(loop),
      local_(rota_, totals_, LeaseSigner(records_.lease_key), store_.folder(), link_.to_broker()),
      broker_({rota_, link_.to_local(), quotas_, store_.records(), totals_, crashes_,
               LeaseSigner(records_.lease_key), std::chrono::seconds(settings_.probe_seconds),
               [this] {
                 meter_.follow_registry();
                 save_own_records();
                 handlers_.progressed();
               }}),
      meter_(rota_, broker_, local_, totals_, !settings_.metrics_listen.empty()) {
  totals_.when_changed([this] { asio::post(loop_, [this] { store_.copy(totals_); }); });
  const auto tell_broker = [this](to_broker::Message message) {
    if (auto* const firewalls = std::get_if<to_broker::Firewalls>(&message))
      machines_.stays().add_timeouts(*firewalls);
    broker_.hear(std::move(message));
  };
  link_.connect(tell_broker, [this](to_local::Message message) {
    if (!machines_.stays().carry(message)) local_.hear(std::move(message));
  });
  local_.homes().set_enabled(settings_.homes);
  local_.homes().keep_off(records_.home_cores);
  seal_forgotten_vms(store_.forgotten(), Errands(loop));
  registry_.restore(records_);
  broker_.parties.channels().await_bells();
  link_.deliver();
  machines_.restore(records_);
  registry_.in_one_step([this] {
    for (const VmRecord& vm : std::exchange(records_.vms, {})) {
      // Discovery would find a departed VM again, as a present one.
      if (!vm.discovered || vm.departed) continue;
      if (!settings_.discovery_enabled || vm.spec.tenant != settings_.discovery_tenant)
        registry_.remove(vm.spec.name);
    }
  });
  if (records_.adjustments.is_being_removed) return_from_removal();
  meter_.follow_registry();
  apply_adjustments();
  if (!records_.adjustments.has_left) find_vms();
  const auto saved = base::JobQueue().start([invocation = briefing.invocation, settings = settings_] {
    try {
      save_opt_out(invocation, settings);
    } catch (const std::system_error& error) {
      log::warning("opt_out_not_saved", {{"error", error.what()}});
    }
  });
  if (!settings_.containers_by_default) saved.wait_for(std::chrono::milliseconds(100));
}

void Host::note_gone(const std::string& name, uint64_t admission, bool unseen) {
  if (!registry_.members().contains(name) || registry_.vm(name).admission != admission) return;
  if (discovery_) discovery_->note_removal(name);
  registry_.note_gone(name, admission, unseen);
}

// A worker starts after such a leave only if the removal was cut short.
void Host::return_from_removal() {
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
void Host::note_leave(bool on, bool for_removal) {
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

void Host::find_vms() {
  enrolments_ = base::try_without_stalling([folder = state_folder_] {
    return Containers::Files{control::read_enrolments(folder), control::read_tombstones(folder)};
  });
  admit_waiting_containers();
  if (settings_.discovery_enabled && !discovery_)
    discovery_.emplace(loop_, registry_, settings_.discovery_folder, settings_.discovery_tenant,
                       records_.crashed_namespaces, [this](const std::string& name, uint64_t cookie) {
                         const Order* const order = orders_.with_tenant(cookie);
                         if (order != nullptr) return order->tenant != settings_.discovery_tenant;
                         const Grant* const grant = orders_.grant_of(name);
                         if (grant != nullptr && grant->tenant != settings_.discovery_tenant) return true;
                         return containers_.is_removed(cookie) ||
                                containers_.chosen_tenant(cookie) != nullptr;
                       });
}

void Host::leave(bool on, bool for_removal) {
  note_leave(on, for_removal);
  if (!on) return find_vms();
  discovery_.reset();
  enrolments_ = {};
  machines_.leave(for_removal);
  registry_.in_one_step([this] {
    for (const VmRecord& vm : registry_.records()) {
      if (registry_.vm(vm.spec.name).is_here() && !vm.spec.netns.empty()) registry_.release(vm.spec.name);
    }
  });
}

void Host::admit_waiting_containers() {
  if (!base::is_ready(enrolments_)) return;
  Containers::Files files = enrolments_.get();
  if (!settings_.discovery_enabled) checkpoints_.put_off_filed(files.enrolments);
  std::erase_if(files.enrolments,
                [this](const auto& each) { return checkpoints_.is_put_off(each.netns_cookie); });
  containers_.catch_up(files);
}

void Host::repair() {
  store_.records().put("home_cores", local_.homes().cores_in_use());
  store_.repair();
  registry_.tidy();
}

void Host::close(bool has_successor, bool leaves_channels, std::function<void()> done) {
  const auto both = std::make_shared<Barrier>(loop_);
  both->then(std::move(done));
  registry_.close_all(leaves_channels, [both] {});
  // A successor goes on from the last readings.
  if (!has_successor) meter_.catch_up([both] {}, false);
}

json Host::flush(bool has_successor) {
  link_.deliver();
  if (!has_successor) local_.announce_stop(std::chrono::seconds(settings_.restart_seconds));
  // There may be no next worker to finish the hand-backs that are under way.
  local_.hand_backs().await_idle(std::chrono::seconds(1));
  crashes_.flush();
  count_bytes();
  store_.copy(totals_);
  reports_.await_idle(std::chrono::milliseconds(500));
  return store_.close(!has_successor);
}

// The registry stores the rest.
void Host::save_own_records() {
  store_.records().put("adjustments", records_.adjustments);
  store_.records().put("crashed_namespaces", records_.crashed_namespaces);
  store_.records().put("removed_containers", records_.removed_containers);
  store_.export_changes();
}

void Host::apply_adjustments() {
  Policy policy = records_.adjustments.policy;
  policy.vms.insert(settings_.tcp_vms.begin(), settings_.tcp_vms.end());
  policy.ports.insert(settings_.tcp_ports.begin(), settings_.tcp_ports.end());
  save_own_records();
  broker_.parties.enforce(std::move(policy));
  broker_.parties.channels().set_budget(budget());
}

std::optional<int64_t> Host::budget() const {
  const int64_t bytes = records_.adjustments.budget >= 0 ? records_.adjustments.budget : settings_.budget;
  return bytes == Settings::kAutomatic ? std::nullopt : std::optional(bytes);
}

void Host::switch_to_tcp(const json& request) {
  const bool on = request.value("on", true);
  Policy policy = records_.adjustments.policy;
  const auto change = [&](auto& switches, const auto& item, const auto& configured) {
    if (on) {
      switches.insert(item);
    } else if (std::ranges::count(configured, item) > 0) {
      base::fail("{} is kept on TCP by the configuration: change that, and reload", item);
    } else {
      switches.erase(item);
    }
    if (switches.size() > control::kMostSwitches)
      base::fail("up to {} VMs, and as many ports, can be kept on TCP", control::kMostSwitches);
  };
  for (const auto& vm : request.value("vms", std::vector<std::string>{})) {
    change(policy.vms, vm, settings_.tcp_vms);
  }
  for (const int64_t port : request.value("ports", std::vector<int64_t>{})) {
    if (port < 1 || port > UINT16_MAX) base::fail("{} is not a port", port);
    change(policy.ports, static_cast<uint16_t>(port), settings_.tcp_ports);
  }
  records_.adjustments.policy = std::move(policy);
}

void Host::report(std::function<std::string()> job, Server::Reply reply) {
  reports_.add(std::move(job),
               [reply = std::move(reply)](std::future<std::string> text) { reply(text.get()); });
}

void Host::report_status(std::function<std::string(const json&)> form, Server::Reply reply) {
  count_bytes();
  store_.copy(totals_);  // so that the next supervisor never shows less
  const Policy& policy = broker_.parties.policy();
  const json own{{"host", settings_.name},
                 {"version", NEARWIRE_VERSION},
                 {"pid", getppid()},
                 {"worker_pid", getpid()},
                 {"restarts", restarts_},
                 {"home_cores", local_.homes().cores_in_use()},
                 {"budget_bytes", quotas_.memory->capacity},
                 {"granted_bytes", quotas_.memory->used.load()},
                 {"drained", policy.drained},
                 {"tcp_vms", policy.vms},
                 {"tcp_ports", policy.ports}};
  auto job = [this, own, form = std::move(form), figures = report_figures(broker_, totals_)] {
    json status = figures();
    status.update(own);
    status["fleet"] = crashes_.status();
    return form(status);
  };
  report(std::move(job), std::move(reply));
}

void Host::report_traffic(std::chrono::milliseconds length, bool is_stranger,
                          std::function<std::string(const json&)> form, Server::Reply reply) {
  // NOLINTBEGIN(clang-analyzer-cplusplus.NewDeleteLeaks): it loses track of std::function
  sampler_.take(length, is_stranger,
                [this, form = std::move(form), reply = std::move(reply)](const auto& sample) {
                  report([form, sample] { return form(*sample); }, reply);
                });
  // NOLINTEND(clang-analyzer-cplusplus.NewDeleteLeaks)
}

void Host::depart(const std::string& name, const std::string& destination, const Respond& respond) {
  registry_.depart(name, destination, [=, this](const std::string& error) {
    respond([&]() -> json {
      if (!error.empty()) base::fail("{}", error);
      // An agent that forgot the departure would put the VM back on rings in the middle of its migration.
      base::Table& table = store_.records().table();
      table.repair();
      if (!table.failure().empty()) {
        base::fail("the departure of {0} is not stored: {1}. Try again, or run `nearwire vm arrive {0}`",
                   name, table.failure());
      }
      return {{"incarnation", registry_.vm(name).spec.incarnation}};
    });
  });
}

void Host::list_connections(const std::string& name, const Server::Reply& reply) {
  const auto again = [=, this] {
    try {
      list_connections(name, reply);
    } catch (const std::exception&) {
      reply(answer_with([]() -> json { throw; }));
    }
  };
  const Vm* const vm = registry_.named(name);
  if (vm != nullptr && vm->is_here() && vm->netns && local_.look_for_idle_guests(vm->id, again)) return;
  meter_.list(name, [=, this](std::vector<ListedConnection> listed, const std::exception_ptr& error) {
    if (error) return reply(answer_with([&]() -> json { std::rethrow_exception(error); }));
    reports_.add(std::bind(report_connections, name, std::move(listed)),
                 [reply](std::future<std::string> list) { reply(R"({"result":)" + list.get() + "}\n"); });
  });
}

void Host::begin(const json& request, const Server::Reply& reply) {
  if (request.at("version") != control::kVersion) {
    base::fail("this agent speaks version {} of the control protocol, not {}", control::kVersion,
               request.at("version").dump());
  }
  const std::string command = request.at("command");
  if (obey_for_machine(request, responder(reply))) return;
  const Vm* const dumped = command == "checkpoint" ? registry_.named(request.at("name")) : nullptr;
  const Order* const order = dumped != nullptr ? orders_.with_tenant(dumped->netns_cookie) : nullptr;
  Respond respond = responder(reply);
  if (order != nullptr && order->tenant != control::machines_tenant())
    respond = adding({{"has_tenant", true},
                      {"tenant", order->tenant},
                      {"order_stamp", orders_.stamp_of(dumped->enrolments)}},
                     respond);
  if (checkpoints_.obey(command, request, respond)) return;
  if (command == "depart") return depart(request.at("name"), request.value("to", ""), responder(reply));
  if (command == "reload") return handlers_.reload(responder(reply));
  if (command == "connections") return list_connections(request.at("name"), reply);
  const auto as_result = [](const json& result) { return text_of({{"result", result}}); };
  if (command == "traffic")
    return report_traffic(std::chrono::milliseconds(request.at("ms").get<int64_t>()), false, as_result,
                          reply);
  if (command != "status") return reply(answer_with([&] { return obey(command, request); }));
  const auto answer = [=, this] { report_status(as_result, reply); };
  request.value("fresh", false) ? meter_.catch_up(answer) : answer();
}

// A VM that still runs in another namespace has the name, and the registry refuses a second.
std::optional<std::string> Host::tenant_by_name(const std::string& name, bool arrives) const {
  const Grant* const grant = orders_.grant_of(name);
  const Vm* const other = registry_.named(name);
  if (grant == nullptr || (other != nullptr && other->is_here() && other->netns &&
                           Netns::reopen(other->spec.netns, other->netns_cookie)))
    return std::nullopt;
  // One that comes from another host has had its tenant there, whoever has had its name here.
  if (arrives && (other == nullptr || !other->is_away())) return std::nullopt;
  if (!grant->has_stopped) return grant->tenant;
  return control::tenant_of_its_own(std::to_string(grant->noted));
}

bool Host::obey_for_machine(json request, const Respond& respond) {
  const std::string command = request.at("command");
  const std::string name = request.value("name", "");
  const bool is_known = machines_.all().contains(name);
  const bool stops = command == "remove" && !request.value("crashed", false);
  if ((command != "add" && command != "arrive" && !stops) || !(is_known || request.contains("qemu")))
    return obey_for_qemu(machines_, broker_, request, respond);
  json more = json::object();
  if (const auto tenant = tenant_by_name(name, false);
      tenant && !is_known && request.value("keeps_tenant", false)) {
    request["tenant"] = *tenant;
    more["warning"] = warning_of_doubt(*orders_.grant_of(name), *tenant);
  }
  return obey_for_qemu(machines_, broker_, request, adding(more, [=, this](const auto& result) {
                         const Vm* const vm = registry_.named(name);
                         if (vm != nullptr && vm->supplier != nullptr) orders_.note(vm->record(), true);
                         if (vm == nullptr && stops) orders_.note_removal(name, false);
                         respond(result);
                       }));
}

// A runtime, the CNI plugin and a service's drop-in register by themselves, and yield to the operator.
json Host::add(const json& request, Registry::Entrance entrance) {
  const bool is_containers = request.contains("container");
  const bool is_automatic = is_containers || request.value("automatic", false);
  auto enrolments = request.value("enrolments", std::vector<control::Enrolment>());
  if (is_containers && containers_.stays_removed(request["container"], enrolments)) {
    save_own_records();
    return {{"incarnation", 0}};
  }
  // A container's file registers it when the leave is undone.
  if (records_.adjustments.has_left && is_automatic && !registry_.members().contains(request.at("name"))) {
    if (is_containers) containers_.forget_removal(request["container"]);
    save_own_records();
    return {{"incarnation", 0}};
  }
  check_namespace(request);
  check_range<int>(request, "pid");
  check_range<uint64_t>(request, "incarnation");
  auto spec = request.get<control::VmSpec>();
  const uint64_t cookie = Netns(spec.netns).cookie;
  if (is_automatic && !is_containers && orders_.is_removed(cookie)) return {{"incarnation", 0}};
  const Vm* const earlier = registry_.in_namespace(cookie);
  json answer;
  std::vector<control::Enrolment> waiting = checkpoints_.put_off_in(cookie);
  if (records_.adjustments.has_left && !is_automatic && earlier == nullptr && waiting.empty())
    waiting = filed_in(state_folder_, cookie);
  if (!is_containers && !waiting.empty()) enrolments = waiting;
  bool keeps_tenant = request.value("keeps_tenant", !request.contains("tenant"));
  if (keeps_tenant) {
    const Order* const order = orders_.with_tenant(cookie);
    const auto removed =
        std::ranges::find(records_.removed_containers, cookie, &control::Enrolment::netns_cookie);
    if (const std::string* const chosen = containers_.chosen_tenant(cookie)) spec.tenant = *chosen;
    if (removed != records_.removed_containers.end()) spec.tenant = removed->vm.tenant;
    if (!waiting.empty()) spec.tenant = waiting[0].vm.tenant;
    if (const Grant* const grant = is_automatic && !is_containers ? orders_.grant_of_host() : nullptr)
      spec.tenant = grant->tenant;
    const bool is_ordered =
        order != nullptr && (is_automatic || !order->holders.empty() || order->name == spec.name);
    if (is_ordered) spec.tenant = order->tenant;
    if (earlier != nullptr) spec.tenant = earlier->spec.tenant;
    const bool is_unknown = !is_automatic && !is_ordered && (earlier == nullptr || earlier->discovered) &&
                            waiting.empty() && !containers_.is_removed(cookie);
    const bool arrives = entrance == Registry::Entrance::kArrived;
    if (const auto tenant = is_unknown ? tenant_by_name(spec.name, arrives) : std::nullopt) {
      spec.tenant = *tenant;
      keeps_tenant = false;
      answer["warning"] = warning_of_doubt(*orders_.grant_of(spec.name), *tenant);
    } else if (const auto keys = registry_.tenants_of_run(spec);
               is_unknown && arrives && !keys.empty() && !keys.contains(fleet::key_of_tenant(spec.tenant))) {
      spec.tenant = fleet::unknown_tenant(*keys.begin());
      log::warning("tenant_in_doubt", {{"name", spec.name}});
      answer["warning"] = fmt::format("{} had a tenant on its last host, and is now in {}: give --tenant",
                                      spec.name, spec.tenant);
    }
  }
  if (is_containers) {
    orders_.amend(spec, cookie, enrolments);
  } else if (earlier != nullptr) {
    enrolments = earlier->enrolments;
  }
  if (is_automatic && !is_containers) {
    spec.name = containers_.name_of(spec.name, cookie, false);
    orders_.amend(spec, cookie);
  }
  if (spec.incarnation == 0 && checkpoints_.is_put_off(cookie))
    spec.incarnation = request.value("restored_as", uint64_t{0});
  // Discovery would register it meanwhile, with another tenant.
  if (checkpoints_.put_off(spec, cookie, is_containers && !discovery_ ? enrolments : decltype(enrolments)()))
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
  if (!enrolments.empty()) registry_.note_enrolments(spec.name, std::move(enrolments));
  const Vm& added = registry_.vm(spec.name);
  for (const std::string address : request.value("disconnected_from", json::array()))
    crashes_.note_disconnection(spec.name, sockets::Address::parse(address));
  // A container's own choice ends with it, as an order would not.
  const std::string* const chosen = containers_.chosen_tenant(cookie);
  const bool keeps_choice = keeps_tenant && added.enrolments.empty() && chosen != nullptr &&
                            *chosen == added.spec.tenant && orders_.with_tenant(cookie) == nullptr;
  if (!is_automatic && !keeps_choice) orders_.note(added.record(), !keeps_tenant);
  save_own_records();
  answer["incarnation"] = added.spec.incarnation;
  answer["departed"] = added.is_away();
  return answer;
}

void Host::remove(const json& request) {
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
    orders_.note_removal(name, exit != kStopped);
  } else if (request.value("enrolments", json::array()).empty()) {
    containers_.forget_removal(request["container"]);
    exit == kDisconnected ? orders_.lapse(request["container"])
                          : orders_.end_with_containers(request["container"], {});
  }
  if (discovery_) discovery_->note_removal(name);
  if (discovery_ && request.value("crashed", false)) discovery_->expect_next_run(name);
  save_own_records();
  const Vm* const vm = registry_.named(name);
  if (vm != nullptr && request.value("container", vm->netns_cookie) != vm->netns_cookie) return;
  // One that names a tenant displaces discovery's VM even if it makes none.
  const bool was_visit = (vm != nullptr ? vm->is_here() : request.value("had_choice", false)) &&
                         exit == kStopped && request.contains("container") &&
                         request.value("enrolments", json::array()).empty();
  registry_.remove(name, exit);
  if (discovery_ && was_visit && !was_ordered) discovery_->find_again(request["container"]);
}

json Host::obey(const std::string& command, const json& request) {
  const auto name = [&] { return request.at("name").get<std::string>(); };
  if (command == "settings") return settings_;
  if (command == "other_hosts") return crashes_.other_hosts();
  if (command == "fleet") {
    if (request.contains("pause_ms"))
      crashes_.announce_pause(fleet::Time(request["pause_ms"].get<int64_t>()));
    if (request.contains("retire"))
      crashes_.retire(sockets::Address::parse(request["retire"].get<std::string>()));
    return crashes_.status();
  }
  if (command == "add" || command == "arrive") {
    if (command == "arrive" && request.value("netns", "").empty()) {
      return {{"incarnation", registry_.roll_back_departure(name())}};
    }
    return add(request, command == "add" ? Registry::Entrance::kAdded : Registry::Entrance::kArrived);
  }
  if (command == "note_enrolments") {
    if (checkpoints_.is_put_off(request.value("container", uint64_t{0})))
      return add(request, Registry::Entrance::kAdded);
    if (containers_.stays_removed(request.value("container", uint64_t{0}), request.at("enrolments")))
      save_own_records();
    registry_.note_enrolments(name(), request.at("enrolments"));
    inherit_from_joiner(registry_, orders_, containers_, name());
    return json::object();
  }
  if (command == "note_choice") return json::object();  // which `answer` does for every command
  if (command == "occupant") {
    const Vm* const vm = registry_.in_namespace(request.at("netns_cookie"));
    return vm != nullptr && !vm->discovered ? json(vm->spec) : json::object();
  }
  if (command == "recall_holders") return containers_.holders_on(request.at("network"));
  if (command == "recall_enrolments")
    return containers_.enrolled_with(request.at("holder"), request.value("netns_cookie", uint64_t{0}));
  if (command == "remove") return remove(request), json::object();
  if (command == "leave") {
    leave(request.value("on", true), request.value("for_removal", false));
  } else if (command == "drain" || command == "undrain") {
    records_.adjustments.policy.drained = command == "drain";
  } else if (command == "budget") {
    check_range<int64_t>(request, "bytes");
    records_.adjustments.budget = request.at("bytes").is_null() ? -1 : request.at("bytes").get<int64_t>();
  } else if (command == "tcp") {
    switch_to_tcp(request);
  } else {
    base::fail("this agent ({}) has no command named {}", NEARWIRE_VERSION, command);
  }
  apply_adjustments();
  log::info("adjusted", records_.adjustments);
  return json::object();
}

std::string Host::refusal(const std::string& complaint, bool busy) {
  return text_of({{"error", complaint}, {"busy", busy}});
}

void Host::answer(const std::string& line, bool awaited, const Server::Reply& reply) {
  try {
    json request = parse_command(line);
    if (request.contains("container"))
      request["name"] = containers_.name_of(request.at("name"), request["container"]);
    if (request.contains("container") && request.contains("enrolments")) {
      const uint64_t cookie = request["container"];
      request["had_choice"] = containers_.chosen_tenant(cookie) != nullptr &&
                              !containers_.is_removed(cookie) &&
                              !records_.crashed_namespaces.contains(cookie);
      containers_.note_choice(cookie, request["enrolments"]);
    }
    const json& command = request.at("command");
    const bool is_report = command == "status" || command == "connections" || command == "traffic";
    if ((is_report || command == "depart") && !awaited) return;
    if (!is_report && command != "add") ++commands_;
    if (is_report || command == "reload") return begin(request, reply);
    begin(request,
          [this, reply](std::string text) { store_.when_stored(std::bind(reply, std::move(text))); });
  } catch (const std::exception&) {
    reply(answer_with([]() -> json { throw; }));
  }
}

}  // namespace nearwire::agent
