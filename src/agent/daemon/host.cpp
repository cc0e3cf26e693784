#include "agent/daemon/host.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <asio/post.hpp>
#include <csignal>

#include "agent/daemon/reports.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "base/standstill.hpp"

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
  return json::parse(line, [](int depth, json::parse_event_t, json& value) {
    if (depth > kDeepest) base::fail("bad request: nested too deeply");
    // The JSON library would cast a fraction or an oversized number to an integer, with no error.
    if (value.is_number_float()) base::fail("bad request: a number is not a 64-bit integer");
    return true;
  });
}

std::string answer_with(const std::function<json()>& result) try {
  return text_of({{"result", result()}});
} catch (const json::exception& error) {
  return text_of({{"error", fmt::format("bad request: {}", error.what())}});
} catch (const std::exception& error) {
  return text_of({{"error", error.what()}});
}

std::set<uint64_t> incarnations_in(const Records& records) {
  std::set<uint64_t> incarnations;
  for (const VmRecord& vm : records.vms) incarnations.insert(vm.run_in_fleet());
  return incarnations;
}

}  // namespace

Host::Host(asio::io_context& loop, Briefing briefing, int totals_file, int fleet_file,
           std::function<void(const std::string&)> saved, Rota::Delayed delayed)
    : briefing_(std::move(briefing)),
      saved_(std::move(saved)),
      records_(load_records(std::exchange(briefing_.records, {}), briefing_.invocation.state_folder)),
      saving_(loop),
      quotas_{std::make_shared<Quota>(budget()), std::make_shared<Quota>(descriptors_for_vms()),
              std::make_shared<Quota>(kMostOffers)},
      totals_(totals_file),
      guests_(loop, quotas_, totals_, briefing_.invocation.state_folder,
              std::chrono::seconds(briefing_.settings.probe_seconds), records_.lease_key),
      crashes_(fleet_settings_of(briefing_.settings), briefing_.invocation.state_folder, fleet_file,
               incarnations_in(records_),
               [this, &loop](const std::string& name, uint64_t admission) {
                 asio::post(loop, [this, name, admission] { registry_.note_gone(name, admission); });
               }),
      peer_finder_(loop, briefing_.settings, crashes_),
      registry_(
          loop, quotas_, guests_, crashes_,
          [this] {
            meter_.follow_registry();
            save();
          },
          std::move(delayed)),
      meter_(loop, registry_, guests_, totals_, !briefing_.settings.metrics_listen.empty()) {
  const Settings& settings = briefing_.settings;
  guests_.homes().set_enabled(settings.homes);
  registry_.restore(records_.vms);
  for (const VmRecord& vm : std::exchange(records_.vms, {})) {
    if (vm.discovered && !settings.discovery_enabled) registry_.remove(vm.spec.name);
  }
  meter_.follow_registry();
  apply_adjustments();
  enrolments_ = base::try_without_stalling(
      [folder = briefing_.invocation.state_folder] { return control::read_enrolments(folder); });
  admit_waiting_containers();
  if (settings.discovery_enabled) {
    discovery_.emplace(loop, registry_, settings.discovery_folder, settings.discovery_tenant);
  }
}

// Registers the containers that started while no agent ran.
void Host::admit_waiting_containers() {
  if (!base::is_ready(enrolments_)) return;
  for (const control::Enrolment& each : enrolments_.get()) {
    if (registry_.members().contains(each.vm.name) || !control::is_alive(each)) continue;
    try {
      registry_.admit(each.vm, Registry::Entrance::kAdded);
    } catch (const std::exception& error) {
      log::warning("container_skipped", {{"name", each.vm.name}, {"error", error.what()}});
    }
  }
}

void Host::catch_up_with_disk() {
  admit_waiting_containers();
  guests_.hand_backs().act_on_notes();
}

void Host::flush() {
  // There may be no next worker to finish the hand-backs that are under way.
  guests_.hand_backs().await_idle(std::chrono::seconds(1));
  crashes_.flush();
  count_bytes();
  copy_totals();
  disk_.await_idle(std::chrono::milliseconds(500));
}

void Host::copy_totals() {
  if (auto copy = totals_.take_copy()) {
    const std::filesystem::path folder = briefing_.invocation.state_folder;
    disk_.replace_file(folder / kTotalsFileName, std::move(*copy), S_IRUSR | S_IWUSR);
  }
}

void Host::save() {
  saved_(save_records({registry_.records(), records_.adjustments, records_.lease_key},
                      briefing_.invocation.state_folder, disk_));
}

void Host::apply_adjustments() {
  const Settings& settings = briefing_.settings;
  Policy policy = records_.adjustments.policy;
  policy.vms.insert(settings.tcp_vms.begin(), settings.tcp_vms.end());
  policy.ports.insert(settings.tcp_ports.begin(), settings.tcp_ports.end());
  save();
  guests_.enforce(std::move(policy));
  guests_.channels().set_budget(budget());
}

int64_t Host::budget() const {
  return records_.adjustments.budget >= 0 ? records_.adjustments.budget
                                          : static_cast<int64_t>(briefing_.settings.budget);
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
    change(policy.vms, vm, briefing_.settings.tcp_vms);
  }
  for (const int64_t port : request.value("ports", std::vector<int64_t>{})) {
    if (port < 1 || port > UINT16_MAX) base::fail("{} is not a port", port);
    change(policy.ports, static_cast<uint16_t>(port), briefing_.settings.tcp_ports);
  }
  records_.adjustments.policy = std::move(policy);
}

json Host::status() {
  json status = report_figures(registry_, guests_, totals_);
  status.update({{"host", briefing_.settings.name},
                 {"version", NEARWIRE_VERSION},
                 {"pid", getppid()},
                 {"worker_pid", getpid()},
                 {"restarts", briefing_.restarts},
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
  saving_.add(outcome_of_saving(briefing_.invocation.state_folder, disk_),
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
  if (command == "connections") return list_connections(request.at("name"), respond);
  if (command == "status" && request.value("fresh", false))
    return meter_.catch_up([this, respond] { respond([this] { return status(); }); });
  const json result = obey(command, request);
  const auto answer = [respond, result](const std::string& /*unsaved*/ = {}) {
    respond([&] { return json(result); });
  };
  // These promise that nothing more is written to some rings. A full disk must not keep them from working.
  command == "drain" || command == "tcp" || command == "leave" ? once_saved(answer) : answer();
}

json Host::obey(const std::string& command, const json& request) {
  const auto name = [&] { return request.at("name").get<std::string>(); };
  if (command == "status") return status();
  if (command == "settings") return briefing_.settings;
  if (command == "add" || command == "arrive") {
    if (command == "arrive" && request.value("netns", "").empty()) {
      return {{"incarnation", registry_.roll_back_departure(name())}};
    }
    const auto entrance = command == "add" ? Registry::Entrance::kAdded : Registry::Entrance::kArrived;
    return {{"incarnation", registry_.admit(request.get<control::VmSpec>(), entrance)}};
  }
  if (command == "remove") {
    using enum fleet::Exit;
    registry_.remove(name(), request.value("ended", false)     ? kEnded
                             : request.value("crashed", false) ? kCrashed
                                                               : kStopped);
    return json::object();
  }
  if (command == "reload") {
    const Settings settings = load_settings(briefing_.invocation);
    reload_expected_until_ = Clock::now() + std::chrono::seconds(2);
    kill(getppid(), SIGHUP);
    return {{"worker_pid", getpid()}, {"settings", settings}};
  }
  if (command == "leave") {
    discovery_.reset();
    for (const VmRecord& vm : registry_.records()) registry_.remove(vm.spec.name);
    return json::object();
  }
  if (command == "drain" || command == "undrain") {
    records_.adjustments.policy.drained = command == "drain";
  } else if (command == "budget") {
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

void Host::answer(const std::string& line, bool awaited, Server::Reply reply) {
  const Respond respond = [reply = std::move(reply)](const auto& result) { reply(answer_with(result)); };
  try {
    const json request = parse_command(line);
    const json& command = request.at("command");
    const bool is_report = command == "status" || command == "connections";
    if (is_report && !awaited) return;
    if (!is_report && command != "add") ++commands_;
    begin(request, respond);
  } catch (const std::exception&) {
    respond([]() -> json { throw; });
  }
}

}  // namespace nearwire::agent
