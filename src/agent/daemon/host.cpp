#include "agent/daemon/host.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include "agent/daemon/reports.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "base/standstill.hpp"
#include "control/fields.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::agent {
namespace {

using nlohmann::json;

constexpr int64_t kMostOffers = 131072;  // about 40 MiB of the agent's own memory

// Raises the limit as far as it goes. A quarter is kept for control clients, the fleet and hand-backs.
int64_t descriptors_for_vms() {
  constexpr rlim_t kEnough = 262144;
  rlimit limit{};
  base::check(getrlimit(RLIMIT_NOFILE, &limit), "cannot read the limit on descriptors");
  limit.rlim_cur = std::min(limit.rlim_max, kEnough);
  base::check(setrlimit(RLIMIT_NOFILE, &limit), "cannot raise the limit on descriptors");
  // Grows the table of descriptors now. Once there are threads, each doubling waits for an RCU grace period.
  constexpr rlim_t kUsual = 4096;
  const base::Descriptor high(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, std::min(limit.rlim_cur, kUsual) - 1));
  return static_cast<int64_t>(limit.rlim_cur / 4 * 3);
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
  return incarnations;
}

}  // namespace

Host::Host(asio::io_context& loop, const Briefing& briefing, const Configuration& configuration,
           int totals_file, int fleet_file, Handlers handlers)
    : loop_(loop),
      state_folder_(briefing.invocation.state_folder),
      invocation_(json(briefing.invocation).dump(-1, ' ', false, json::error_handler_t::replace)),
      addresses_(configuration.addresses()),
      settings_(configuration.settings),
      restarts_(briefing.restarts),
      handlers_(std::move(handlers)),
      records_(load_records(briefing.records, state_folder_)),
      saving_(loop),
      quotas_{std::make_shared<Quota>(budget()), std::make_shared<Quota>(descriptors_for_vms()),
              std::make_shared<Quota>(kMostOffers)},
      totals_(totals_file),
      guests_(loop, quotas_, totals_, state_folder_, std::chrono::seconds(settings_.probe_seconds),
              records_.lease_key),
      crashes_(configuration.fleet(), state_folder_, fleet_file, incarnations_in(records_),
               [this, &loop](const std::string& name, uint64_t admission, bool unseen) {
                 asio::post(loop, [=, this] { registry_.note_gone(name, admission, unseen); });
               }),
      peer_finder_(loop, settings_, crashes_),
      registry_(
          loop, quotas_, guests_, crashes_,
          [this] {
            meter_.follow_registry();
            save();
          },
          handlers_.delayed),
      meter_(loop, registry_, guests_, totals_, !settings_.metrics_listen.empty()) {
  guests_.homes().set_enabled(settings_.homes);
  registry_.restore(records_);
  registry_.in_one_step([this] {
    for (const VmRecord& vm : std::exchange(records_.vms, {})) {
      // Discovery would find a departed VM again, as a present one.
      if (!vm.discovered || vm.departed) continue;
      if (!settings_.discovery_enabled || vm.spec.tenant != settings_.discovery_tenant)
        registry_.remove(vm.spec.name);
    }
  });
  meter_.follow_registry();
  apply_adjustments();
  publish_configuration();
  if (!records_.adjustments.has_left) find_vms();
}

void Host::publish_configuration() {
  disk_.replace_file(state_folder_ / kInvocationFileName, invocation_);
  if (!addresses_.empty()) disk_.replace_file(state_folder_ / kAddressesFileName, addresses_);
}

void Host::refill_folder() {
  save();
  publish_configuration();
}

void Host::find_vms() {
  enrolments_ =
      base::try_without_stalling([folder = state_folder_] { return control::read_enrolments(folder); });
  admit_waiting_containers();
  if (settings_.discovery_enabled && !discovery_)
    discovery_.emplace(loop_, registry_, settings_.discovery_folder, settings_.discovery_tenant,
                       records_.crashed_namespaces);
}

void Host::leave(bool on) {
  records_.adjustments.has_left = on;
  if (!on) return find_vms();
  discovery_.reset();
  enrolments_ = {};
  registry_.in_one_step([this] {
    for (const VmRecord& vm : registry_.records()) {
      if (!registry_.vm(vm.spec.name).departed) registry_.release(vm.spec.name);
    }
  });
}

void Host::admit_waiting_containers() {
  if (base::is_ready(enrolments_)) containers_.catch_up(enrolments_.get());
}

void Host::catch_up_with_disk() {
  admit_waiting_containers();
  guests_.hand_backs().act_on_notes();
}

void Host::close(bool has_successor, bool leaves_channels, std::function<void()> done) {
  const auto both = std::make_shared<Barrier>(loop_);
  both->then(std::move(done));
  registry_.close_all(leaves_channels, [both] {});
  // A successor goes on from the last readings.
  if (!has_successor) meter_.catch_up([both] {}, false);
}

void Host::flush() {
  save();  // which removes a spare copy, if the disk has caught up
  // There may be no next worker to finish the hand-backs that are under way.
  guests_.hand_backs().await_idle(std::chrono::seconds(1));
  crashes_.flush();
  count_bytes();
  copy_totals();
  disk_.await_idle(std::chrono::milliseconds(500));
  last_save_.wait_for(std::chrono::milliseconds(100));
}

void Host::copy_totals() {
  if (auto copy = totals_.take_copy()) {
    disk_.replace_file(state_folder_ / kTotalsFileName, std::move(*copy), S_IRUSR | S_IWUSR);
  }
}

void Host::save() {
  const std::string text =
      save_records({registry_.records(), records_.adjustments, records_.lease_key, registry_.unseen_deaths(),
                    registry_.released(), records_.crashed_namespaces, records_.removed_containers},
                   state_folder_, disk_);
  last_save_ = saving_.start(make_lasting(text, state_folder_, disk_));
  handlers_.saved(text);
}

void Host::apply_adjustments() {
  Policy policy = records_.adjustments.policy;
  policy.vms.insert(settings_.tcp_vms.begin(), settings_.tcp_vms.end());
  policy.ports.insert(settings_.tcp_ports.begin(), settings_.tcp_ports.end());
  save();
  guests_.enforce(std::move(policy));
  guests_.channels().set_budget(budget());
}

int64_t Host::budget() const {
  return records_.adjustments.budget >= 0 ? records_.adjustments.budget
                                          : static_cast<int64_t>(settings_.budget);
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

json Host::status() {
  json status = report_figures(registry_, guests_, totals_);
  copy_totals();  // so that the next supervisor never shows less
  status.update({{"host", settings_.name},
                 {"version", NEARWIRE_VERSION},
                 {"pid", getppid()},
                 {"worker_pid", getpid()},
                 {"restarts", restarts_},
                 {"home_cores", guests_.homes().cores_in_use()},
                 {"budget_bytes", quotas_.memory->capacity},
                 {"granted_bytes", quotas_.memory->used.load()},
                 {"drained", guests_.policy().drained},
                 {"tcp_vms", guests_.policy().vms},
                 {"tcp_ports", guests_.policy().ports},
                 {"fleet", crashes_.status()}});
  return status;
}

void Host::depart(const std::string& name, const std::string& destination, const Respond& respond) {
  registry_.depart(name, destination, [=, this](const std::string& error) {
    if (!error.empty()) return respond([&]() -> json { base::fail("{}", error); });
    // An agent that forgot the departure would put the VM back on rings in the middle of its migration.
    once_saved([this, name, respond](const std::string& unsaved) {
      respond([&]() -> json {
        if (!unsaved.empty()) {
          base::fail("the departure of {0} is not stored: {1}. Try again, or run `nearwire vm arrive {0}`",
                     name, unsaved);
        }
        if (!registry_.has_departed(name)) base::fail("{} has been taken back meanwhile", name);
        return {{"incarnation", registry_.vm(name).spec.incarnation}};
      });
    });
  });
}

void Host::once_saved(std::function<void(const std::string& error)> then) {
  if (std::exchange(saving_failed_, false)) save();
  saving_.add([last = last_save_] { last.get(); },
              [this, then = std::move(then)](std::future<void> outcome) {
                std::string error;
                try {
                  outcome.get();
                } catch (const std::runtime_error& failure) {
                  error = failure.what();
                  saving_failed_ = true;
                }
                then(error);
              });
}

// The spare folder may stall too. Only the timer holds `then`, which keeps a client's place at the socket.
void Host::once_saved_or_stalled(std::function<void()> then) {
  constexpr std::chrono::milliseconds kLongestWait{750};  // a service's drop-in waits 1 s
  const auto timer = std::make_shared<asio::steady_timer>(loop_, kLongestWait);
  timer->async_wait([timer, then = std::move(then)](std::error_code) { then(); });
  once_saved([weak = std::weak_ptr(timer)](const std::string& /*unsaved*/) {
    if (const auto waiting = weak.lock()) waiting->cancel();
  });
}

void Host::list_connections(const std::string& name, const Respond& respond) {
  meter_.list(name, [this, name, respond](const TrafficMeter::Reading& reading) {
    respond([&] {
      const bool is_present = registry_.members().contains(name) && !registry_.vm(name).departed;
      return is_present ? report_connections(registry_.vm(name), reading.get(), meter_.explainer())
                        : json::array();
    });
  });
}

void Host::begin(const json& request, const Respond& respond) {
  if (request.at("version") != control::kVersion) {
    base::fail("this agent speaks version {} of the control protocol, not {}", control::kVersion,
               request.at("version").dump());
  }
  const std::string command = request.at("command");
  if (command == "depart") return depart(request.at("name"), request.value("to", ""), respond);
  if (command == "reload") return handlers_.reload(respond);
  if (command == "connections") return list_connections(request.at("name"), respond);
  if (command == "status" && request.value("fresh", false))
    return meter_.catch_up([this, respond] { respond([this] { return status(); }); });
  const auto member = registry_.members().find(request.value("name", ""));
  const bool returns =
      command == "arrive" && member != registry_.members().end() && member->second.vm->departed;
  const json result = obey(command, request);
  const auto answer = [respond, result](const std::string& /*unsaved*/ = {}) {
    respond([&] { return json(result); });
  };
  // These promise that nothing more is written to some rings, and an agent that forgot a return would take
  // the VM's new rings for sealed. A full disk must not keep them from working.
  if (command == "drain" || command == "tcp" || command == "leave" || returns) return once_saved(answer);
  // Nobody would register a forgotten VM again.
  command == "add" || command == "arrive" ? once_saved_or_stalled(answer) : answer();
}

json Host::obey(const std::string& command, const json& request) {
  const auto name = [&] { return request.at("name").get<std::string>(); };
  if (command == "status") return status();
  if (command == "settings") return settings_;
  if (command == "add" || command == "arrive") {
    if (command == "arrive" && request.value("netns", "").empty()) {
      return {{"incarnation", registry_.roll_back_departure(name())}};
    }
    const auto entrance = command == "add" ? Registry::Entrance::kAdded : Registry::Entrance::kArrived;
    if (request.contains("container")) containers_.forget_removal(request["container"]);
    // Its file registers it when the leave is undone.
    if (records_.adjustments.has_left && request.contains("container") &&
        !registry_.members().contains(name()))
      return {{"incarnation", 0}};
    check_namespace(request);
    check_range<int>(request, "pid");
    check_range<uint64_t>(request, "incarnation");
    auto spec = request.get<control::VmSpec>();
    if (request.value("keeps_tenant", !request.contains("tenant"))) {
      const uint64_t cookie = Netns(spec.netns).cookie;
      for (const auto& [other, member] : registry_.members()) {
        if (member.vm->netns.cookie == cookie) spec.tenant = member.vm->spec.tenant;
      }
    }
    containers_.make_way_for(spec);
    const uint64_t incarnation = registry_.admit(spec, entrance);
    if (auto earlier = containers_.forget_removal(registry_.vm(spec.name).netns.cookie); !earlier.empty())
      registry_.note_enrolments(spec.name, std::move(earlier));
    if (request.contains("enrolments")) registry_.note_enrolments(spec.name, request["enrolments"]);
    return {{"incarnation", incarnation}, {"departed", registry_.vm(spec.name).departed}};
  }
  if (command == "note_enrolments")
    return registry_.note_enrolments(name(), request.at("enrolments")), json::object();
  if (command == "recall_holders") return containers_.holders_on(request.at("network"));
  if (command == "recall_enrolments")
    return containers_.enrolled_with(request.at("holder"), request.value("netns_cookie", uint64_t{0}));
  if (command == "remove") {
    if (request.value("as_holder", false) && containers_.has_outlived_holder(name())) return json::object();
    if (!request.contains("container")) containers_.note_removal(name());
    using enum fleet::Exit;
    if (discovery_) discovery_->note_removal(name());
    if (discovery_ && request.value("crashed", false)) discovery_->expect_next_run(name());
    registry_.remove(name(), request.value("disconnected", false) ? kDisconnected
                             : request.value("ended", false)      ? kEnded
                             : request.value("crashed", false)    ? kCrashed
                                                                  : kStopped);
    return json::object();
  }
  if (command == "leave") {
    leave(request.value("on", true));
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

void Host::answer(const std::string& line, bool awaited, Server::Reply reply) {
  const Respond respond = [reply = std::move(reply)](const auto& result) { reply(answer_with(result)); };
  try {
    json request = parse_command(line);
    if (request.contains("container"))
      request["name"] = containers_.name_of(request.at("name"), request["container"]);
    const json& command = request.at("command");
    const bool is_report = command == "status" || command == "connections";
    if ((is_report || command == "depart") && !awaited) return;
    if (!is_report && command != "add") ++commands_;
    begin(request, respond);
  } catch (const std::exception&) {
    respond([]() -> json { throw; });
  }
}

}  // namespace nearwire::agent
