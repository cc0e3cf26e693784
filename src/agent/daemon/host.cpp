#include "agent/daemon/host.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>

#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <fstream>

#include "agent/daemon/forgotten_vms.hpp"
#include "agent/local/crashed_channels.hpp"
#include "agent/local/rousing.hpp"
#include "agent/placement/idle_meter.hpp"
#include "agent/processes/residents.hpp"
#include "agent/reports/reports.hpp"
#include "base/error.hpp"
#include "base/log.hpp"
#include "control/client.hpp"
#include "control/places.hpp"
#include "sockets/tickets.hpp"

namespace nearwire::agent {
namespace {

using nlohmann::json;

constexpr int64_t kMostOffers = 131072;  // about 40 MiB of the agent's own memory

// A quarter is kept for control clients, the fleet and loans.
int64_t descriptors_for_vms() {
  constexpr int64_t kOwn = 32;  // about what an agent with no VM has open
  return std::max<int64_t>(sysconf(_SC_OPEN_MAX) - kOwn, 0) / 4 * 3;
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

// Returns why that has failed, or nothing.
std::string attach_tickets(const std::string& cgroup) try {
  if (!cgroup.empty()) sockets::attach_tickets(cgroup);
  return {};
} catch (const std::runtime_error& error) {
  log::warning("tickets_refused", {{"error", error.what()}});
  return error.what();
}

// How many of the host's cores have been idle lately, beyond the fifth that keeps its programs' queues short.
std::function<double()> meter_of_spare_cores() {
  cpu_set_t own{};
  sched_getaffinity(0, sizeof own, &own);
  return [own, meter = IdleMeter()]() mutable {
    double spare = 0;
    const std::vector<double>& idle = meter.measure();
    for (size_t core = 0; core < idle.size(); ++core) spare += CPU_ISSET(core, &own) ? idle[core] - 0.2 : 0;
    return std::max(spare, 0.0);
  };
}

Respond responder(Server::Reply reply) {
  return [reply = std::move(reply)](const auto& result) { reply(answer_with(result)); };
}

// Another release may refuse the departure of a VM that still maps a channel which it cannot read.
void detach_all(asio::io_context& loop, const Registry& registry, const std::shared_ptr<Barrier>& end) {
  static constexpr std::chrono::milliseconds kPatience{250};
  const auto listing = std::make_shared<const ProcessListing>();
  for (const auto& [name, vm] : registry.members()) {
    if (!vm->netns) continue;
    Errands(loop).add([end, listing, netns = vm->netns->inode] {
      detach_processes(Residents(netns, *listing).tasks(), Rousing::kUnnoticed, kPatience);
    });
  }
}

}  // namespace

Host::Host(asio::io_context& loop, const Briefing& briefing, const Configuration& configuration,
           int totals_file, Handlers handlers)
    : loop_(loop),
      state_folder_(briefing.invocation.state_folder),
      settings_(configuration.settings),
      tickets_refusal_(attach_tickets(settings_.cgroup)),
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
                 asio::post(loop, [=, this] { registrar_.note_gone(name, admission, unseen); });
               }),
      peer_finder_(loop, settings_, crashes_),
      rota_(loop, handlers_.delayed),
      link_(loop),
      local_(rota_, totals_, LeaseSigner(records_.lease_key), link_.to_broker()),
      broker_({rota_, link_.to_local(), quotas_, store_.records(), totals_, crashes_,
               LeaseSigner(records_.lease_key), std::chrono::seconds(settings_.probe_seconds),
               [this] {
                 meter_.follow_registry();
                 save_own_records();
                 handlers_.progressed();
               },
               crash_notice_for_keepers}),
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
  broker_.parties.channels().pace_seals_by(meter_of_spare_cores());
  local_.homes().set_enabled(settings_.homes);
  local_.homes().keep_off(records_.home_cores);
  broker_.parties.enforce(policy());  // recovery writes it in the mailboxes of running programs
  seal_forgotten_vms(store_.forgotten(), Errands(loop));
  registry_.restore(records_);
  broker_.parties.channels().await_bells();
  link_.deliver();
  machines_.restore(records_);
  registrar_.recover();
  meter_.follow_registry();
  apply_adjustments();
  if (!records_.adjustments.has_left) registrar_.find_vms();
  const auto saved = base::JobQueue().start([invocation = briefing.invocation, settings = settings_] {
    try {
      save_opt_out(invocation, settings);
    } catch (const std::system_error& error) {
      log::warning("opt_out_not_saved", {{"error", error.what()}});
    }
  });
  if (!settings_.containers_by_default) saved.wait_for(std::chrono::milliseconds(100));
}

void Host::repair() {
  store_.records().put("home_cores", local_.homes().cores_in_use());
  store_.repair();
  registry_.tidy();
}

void Host::close(bool has_successor, bool leaves_channels, std::function<void()> done) {
  const auto both = std::make_shared<Barrier>(loop_);
  both->then(std::move(done));
  registry_.close_all(leaves_channels, [=, this] {
    // Going back to an earlier release by a restart begins with a drain.
    if ((has_successor || records_.adjustments.policy.drained) && !leaves_channels)
      detach_all(loop_, registry_, both);
  });
  // A successor goes on from the last readings.
  if (!has_successor) meter_.catch_up([both] {}, false);
}

json Host::flush(bool has_successor) {
  link_.deliver();
  if (!has_successor) local_.announce_stop(std::chrono::seconds(settings_.restart_seconds));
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

Policy Host::policy() const {
  Policy policy = records_.adjustments.policy;
  policy.drained |= is_on_tcp_for_trial_;
  policy.vms.insert(settings_.tcp_vms.begin(), settings_.tcp_vms.end());
  policy.ports.insert(settings_.tcp_ports.begin(), settings_.tcp_ports.end());
  policy.wide_families = settings_.wide_families;
  policy.first_exchange = settings_.tcp_first_exchange;
  return policy;
}

void Host::apply_adjustments() {
  save_own_records();
  broker_.parties.enforce(policy());
  broker_.parties.channels().set_budget(budget());
}

// It is not stored, and lapses by itself, so that no trial can leave the host on TCP.
void Host::follow_trial(bool is_on_tcp) {
  trial_lease_.cancel();
  if (std::exchange(is_on_tcp_for_trial_, is_on_tcp) != is_on_tcp) apply_adjustments();
  broker_.parties.channels().await_paced_seals([this] {
    if (!is_on_tcp_for_trial_) return;
    trial_lease_.expires_after(control::kTrialLease);
    trial_lease_.async_wait([this](std::error_code renewed) {
      if (!renewed) follow_trial(false);
    });
  });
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
                 {"cgroup", settings_.cgroup},
                 {"tickets_refusal", tickets_refusal_},
                 {"home_cores", local_.homes().cores_in_use()},
                 {"budget_bytes", quotas_.memory->capacity},
                 {"granted_bytes", quotas_.memory->used.load()},
                 {"drained", records_.adjustments.policy.drained},
                 {"on_tcp_for_trial", is_on_tcp_for_trial_},
                 {"tcp_vms", policy.vms},
                 {"tcp_ports", policy.ports}};
  auto job = [this, own, form = std::move(form), figures = report_figures(broker_, totals_)] {
    json status = figures();
    status.update(own);
    status["fleet"] = crashes_.status();
    if (json trial = json::parse(std::ifstream(store_.folder() / control::kTrialName), nullptr, false);
        trial.is_object())
      status["trial"] = std::move(trial);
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

void Host::begin(json request, const Server::Reply& reply) {
  if (request.at("version") != control::kVersion) {
    base::fail("this agent speaks version {} of the control protocol, not {}", control::kVersion,
               request.at("version").dump());
  }
  const std::string command = request.at("command");
  const bool is_machine = machines_.all().contains(request.value("name", ""));
  const Respond respond = responder(reply);
  const Respond for_machine = is_machine || request.contains("qemu")
                                  ? registrar_.follow_machine(request, is_machine, respond)
                                  : respond;
  if (obey_for_qemu(machines_, broker_, request, for_machine) || registrar_.obey(command, request, respond))
    return;
  if (command == "depart") return depart(request.at("name"), request.value("to", ""), respond);
  if (command == "reload") return handlers_.reload(respond);
  if (command == "connections") return list_connections(request.at("name"), reply);
  const auto as_result = [](const json& result) { return text_of({{"result", result}}); };
  if (command == "traffic")
    return report_traffic(std::chrono::milliseconds(request.at("ms").get<int64_t>()), false, as_result,
                          reply);
  if (control::waits_for_seals(request)) {
    const auto answer = [respond, result = obey(command, request)] { respond([&] { return result; }); };
    return broker_.parties.channels().await_paced_seals(
        [=, this] { command == "drain" ? registry_.await_all_seals(answer) : answer(); });
  }
  if (command != "status") return reply(answer_with([&] { return obey(command, request); }));
  const auto answer = [=, this] { report_status(as_result, reply); };
  request.value("fresh", false) ? meter_.catch_up(answer) : answer();
}

json Host::obey(const std::string& command, const json& request) {
  if (command == "settings") return settings_;
  if (command == "trial") return follow_trial(request.at("on")), json::object();
  if (command == "other_hosts") return crashes_.other_hosts();
  if (command == "fleet") {
    if (request.contains("pause_ms"))
      crashes_.announce_pause(fleet::Time(request["pause_ms"].get<int64_t>()));
    if (request.contains("retire"))
      crashes_.retire(sockets::Address::parse(request["retire"].get<std::string>()));
    return crashes_.status();
  }
  if (command == "leave") {
    const bool on = request.value("on", true);
    const bool for_removal = request.value("for_removal", false);
    if (on) machines_.leave(for_removal);
    registrar_.leave(on, for_removal);
  } else if (command == "drain" || command == "undrain") {
    records_.adjustments.policy.drained = command == "drain";
  } else if (command == "budget") {
    check_range(request, "bytes", INT64_MAX);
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
    registrar_.prepare(request);
    const json& command = request.at("command");
    const bool is_report = command == "status" || command == "connections" || command == "traffic";
    if ((is_report || command == "depart") && !awaited) return;
    if (!is_report && command != "add") ++commands_;
    if (is_report || command == "reload") return begin(request, reply);
    const bool only_declares = command == "set_tenant" || command == "unset_tenant";
    begin(request, [=, this](const std::string& text) {
      store_.when_stored(only_declares, [=](const std::string& failure) {
        reply(failure.empty() ? text : with_unsaved_declaration(text, failure, only_declares));
      });
    });
  } catch (const std::exception&) {
    reply(answer_with([]() -> json { throw; }));
  }
}

}  // namespace nearwire::agent
