#include "agent/daemon/checkpoints.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <asio/steady_timer.hpp>

#include "agent/fleet/tenant_names.hpp"
#include "agent/local/packing.hpp"
#include "agent/processes/process.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"
#include "base/netns.hpp"
#include "control/places.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::agent {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using sockets::Address;
using sockets::Fence;

constexpr size_t kMostThreads = 64;
// A plain departure may be for a hypervisor, which needs nothing of the processes.
constexpr auto kDetaching = 250ms;
constexpr auto kDetachingForDump = 3s;

constexpr char kNamespaces[] = "/run/netns";
constexpr char kFence[] = "nearwire-fence";
constexpr char kEarlyFence[] = "nearwire-early-fence";
constexpr auto kEarlyFenceLasts = 60s;  // until the engine has called its runtime

constexpr char kDeparture[] = "departure";
constexpr auto kBetweenLooks = 100ms;  // at loose ends

// Otherwise it is an empty pod, or has only its links.
bool may_run_programs(const std::vector<control::Enrolment>& enrolments) {
  return enrolments.empty() || std::ranges::any_of(enrolments, &control::Enrolment::runs_programs);
}

bool is_pod(const std::vector<control::Enrolment>& enrolments) {
  return std::ranges::any_of(enrolments, &control::Enrolment::is_infra);
}

bool runs_on(const Vm& vm) {
  return may_run_programs(vm.enrolments) && !control::is_runtime_at_work(vm.netns_cookie);
}

std::shared_ptr<Fence> fence_in(const std::string& netns, const char* table) {
  const base::NetnsVisit visit(sockets::open_netns(netns).get());
  return std::make_shared<Fence>(table);
}

void raise(std::optional<sockets::DumpFence>& fence, const Netns& netns, const std::string& path) try {
  const base::NetnsVisit visit(netns.descriptor.get());
  fence.emplace();
} catch (const std::exception& error) {
  log::warning("fence_not_changed", {{"netns", path}, {"error", error.what()}});
}

bool is_traced_by_criu(const Process& process) {
  const pid_t tracer = process.tracer();
  return tracer != 0 && Process(tracer).read("comm") == "criu\n";
}

void after(asio::io_context& loop, Clock::duration time, std::function<void()> act) {
  const auto timer = std::make_shared<asio::steady_timer>(loop, time);
  timer->async_wait([timer, act = std::move(act)](std::error_code) { act(); });
}

}  // namespace

Checkpoints::Checkpoints(asio::io_context& loop, Registry& registry, fleet::CrashMonitor& crashes,
                         const std::filesystem::path& state_folder, const std::filesystem::path& store,
                         std::function<void()> find_vms)
    : loop_(loop),
      registry_(registry),
      crashes_(crashes),
      find_vms_(std::move(find_vms)),
      loose_ends_file_(store / "moves"),
      errands_(loop, kMostThreads, Errands::Growth::kAtOnce),
      fencings_(loop),
      mounts_(loop) {
  if (exists(loose_ends_file_)) loose_ends_.emplace(loose_ends_file_);
  // Once the registry has its VMs back.
  asio::post(loop, [this] {
    look_after_loose_ends();
    for (const auto& [name, vm] : registry_.members()) {
      if (vm->netns && life::has_departed(vm->state)) begin_watch_for_dump(*vm);
    }
  });
  if (state_folder != control::kMachineStateFolder) return;
  mounts_.assign(base::open_file("/proc/self/mountinfo", O_RDONLY).release());
  await_mounts();
  // A restore may have begun while there was no worker.
  asio::post(loop, [this] {
    for (const auto& [name, vm] : registry_.members()) namespaces_.insert(vm->spec.netns);
    look_for_namespaces();
  });
}

bool Checkpoints::obey(const std::string& command, const json& request, const Respond& respond) {
  const bool is_for_dump = request.value("for_dump", false);
  if (command == "depart") return note_departure(registry_.vm(request.at("name")), is_for_dump), false;
  if (command == "remove" && request.contains("container") &&
      request.value("enrolments", json::array()).empty())
    put_off_.erase(request["container"].get<uint64_t>());
  if (command == "arrive" && is_for_dump) {
    tie_up_loose_ends();
    // It runs on in somebody else's departure.
    if (const Vm& vm = registry_.vm(request.at("name")); runs_on(vm))
      registry_.await_restore(vm.spec.name, 0s);
    respond([] { return json::object(); });
  } else if (command == "detach") {
    detach(departed(request.at("name")), respond);
  } else if (command == "checkpoint") {
    checkpoint(departed(request.at("name")), request, respond);
  } else if (command == "fence") {
    fence(request, respond);
  } else {
    return false;
  }
  return true;
}

bool Checkpoints::put_off(const control::VmSpec& vm, uint64_t netns_cookie,
                          const std::vector<control::Enrolment>& enrolments) {
  if (may_run_programs(enrolments) || registry_.in_namespace(netns_cookie) != nullptr)
    return put_off_.erase(netns_cookie), false;
  if (put_off_.contains(netns_cookie) ? !is_put_off(netns_cookie) : !has_awaited_address(vm)) return false;
  const bool becomes_pod = is_pod(enrolments) && !is_pod(put_off_in(netns_cookie));
  if (put_off_.insert_or_assign(netns_cookie, enrolments).second)
    after(loop_, kEarlyFenceLasts, [=, this] { stop_putting_off(netns_cookie); });
  if (becomes_pod) fence({{"netns", vm.netns}, {"addresses", vm.addresses}}, [](const auto&) {});
  return true;
}

void Checkpoints::put_off_filed(const std::vector<control::Enrolment>& all) {
  if (crashes_.awaited().empty()) return;
  std::map<uint64_t, std::vector<control::Enrolment>> by_namespace;
  for (const control::Enrolment& each : all) {
    if (!put_off_.contains(each.netns_cookie) && control::is_alive(each))
      by_namespace[each.netns_cookie].push_back(each);
  }
  for (const auto& [cookie, enrolments] : by_namespace) put_off(enrolments[0].vm, cookie, enrolments);
}

std::vector<control::Enrolment> Checkpoints::put_off_in(uint64_t netns_cookie) const {
  return put_off_.contains(netns_cookie) ? put_off_.at(netns_cookie) : std::vector<control::Enrolment>();
}

// Each host has a default tenant of its own.
bool Checkpoints::has_awaited_address(const control::VmSpec& vm) const {
  return std::ranges::any_of(crashes_.awaited(), [&](const fleet::AddressRecord& each) {
    return std::ranges::count(vm.addresses, each.key.address.text()) > 0 &&
           (each.key.tenant == fleet::key_of_tenant(vm.tenant) || vm.tenant == control::machines_tenant());
  });
}

void Checkpoints::stop_putting_off(uint64_t netns_cookie) {
  const std::vector<control::Enrolment> waiting = put_off_in(netns_cookie);
  if (waiting.empty()) return;
  if (control::is_runtime_at_work(netns_cookie) || (is_pod(waiting) && has_awaited_address(waiting[0].vm)))
    return after(loop_, 1s, [=, this] { stop_putting_off(netns_cookie); });
  put_off_.at(netns_cookie).clear();
  after(loop_, kEarlyFenceLasts, [=, this] { put_off_.erase(netns_cookie); });
  find_vms_();
}

uint64_t Checkpoints::incarnation_for(const control::VmSpec& vm, const json& request) const {
  if (may_run_programs(request.value("enrolments", std::vector<control::Enrolment>())) ||
      registry_.members().contains(vm.name))
    return 0;
  for (const fleet::AddressRecord& awaited : crashes_.awaited()) {
    if (awaited.key.tenant == fleet::key_of_tenant(vm.tenant) &&
        std::ranges::count(vm.addresses, awaited.key.address.text()) > 0)
      return awaited.incarnation;
  }
  return 0;
}

void Checkpoints::note_registration(const control::VmSpec& vm, const json& request) {
  if (!may_run_programs(request.value("enrolments", std::vector<control::Enrolment>()))) return;
  std::error_code gone;
  for (const std::string& netns : std::set(fenced_early_)) {
    if (std::filesystem::equivalent(netns, vm.netns, gone)) lift_early_fence(netns);
  }
}

const Vm& Checkpoints::departed(const std::string& name) const {
  const Vm& vm = registry_.vm(name);
  if (!life::has_departed(vm.state)) base::fail("{} has not departed", name);
  return vm;
}

// Anybody else's departure lasts until its own arrival, whether it came before the dump's or after.
void Checkpoints::note_departure(const Vm& vm, bool is_for_dump) {
  if (!is_for_dump || vm.is_here())
    note_loose_end(kDeparture, vm.netns_cookie, is_for_dump ? vm.spec.netns : "");
}

// An empty path takes it off.
void Checkpoints::note_loose_end(const char* kind, uint64_t netns_cookie, const std::string& netns) {
  if (!loose_ends_ && netns.empty()) return;
  if (!loose_ends_) loose_ends_.emplace(loose_ends_file_);
  loose_ends_->put(fmt::format("{} {}", netns_cookie, kind), netns);
  look_after_loose_ends();
}

void Checkpoints::look_after_loose_ends() {
  if (!loose_ends_ || loose_ends_->rows().empty() || std::exchange(is_looking_after_, true)) return;
  after(loop_, kBetweenLooks, [this] {
    is_looking_after_ = false;
    tie_up_loose_ends();
    look_after_loose_ends();
  });
}

void Checkpoints::tie_up_loose_ends() {
  if (!loose_ends_) return;
  for (const auto& [key, netns] : base::Table::Rows(loose_ends_->rows())) {
    const uint64_t cookie = std::strtoull(key.c_str(), nullptr, 10);
    const Vm* const vm = registry_.in_namespace(cookie);
    const bool is_over = vm != nullptr && runs_on(*vm);
    if (key.ends_with(kFence)) {
      if (std::error_code gone; is_over || !std::filesystem::exists(netns, gone)) lift_fences(netns, cookie);
    } else if (vm == nullptr || !vm->is_away()) {
      note_loose_end(kDeparture, cookie, "");
    } else if (is_over) {
      const std::string name = vm->spec.name;
      try {
        registry_.roll_back_departure(name);
      } catch (const std::exception& error) {
        if (not_taken_back_.insert(cookie).second)
          log::warning("vm_stays_on_tcp", {{"vm", name}, {"error", error.what()}});
        continue;
      }
      not_taken_back_.erase(cookie);
      note_loose_end(kDeparture, cookie, "");
    }
  }
}

bool Checkpoints::is_awaited(const Vm& vm) const {
  return std::ranges::count(crashes_.awaited(), vm.run, &fleet::AddressRecord::incarnation) != 0;
}

Checkpoints::Watch& Checkpoints::begin_watch_for_dump(const Vm& vm) {
  const auto [watch, is_new] = watched_.try_emplace({vm.id, vm.admission}, Watch{vm.netns_cookie});
  if (is_new)
    asio::post(loop_, [this, id = vm.id, admission = vm.admission] { watch_for_dump(id, admission); });
  return watch->second;
}

void Checkpoints::lift_dump_fence(Watch& watch) {
  if (watch.fence) errands_.add([slow_to_close = std::move(watch.fence)] {});
}

void Checkpoints::detach(const Vm& vm, const Respond& respond) {
  const Watch& watch = begin_watch_for_dump(vm);
  // A process can stall any look into it, and that must not hold up a departure.
  const auto answer = [respond, is_given = std::make_shared<bool>()](const std::vector<int>& still_tied) {
    if (!std::exchange(*is_given, true)) respond([&] { return json{{"still_tied", still_tied}}; });
  };
  after(loop_, 2 * kDetaching, [answer] { answer({}); });
  errands_.add([&loop = loop_, netns = vm.netns, holder = watch.holder, answer] {
    asio::post(loop, std::bind_front(answer, agent::detach(*netns, kDetaching, *holder)));
  });
}

// A dump ends the VM's process just as a crash does. Only its tracer tells the two apart, for a caller that
// has not said which it is.
void Checkpoints::watch_for_dump(VmId id, uint64_t admission) {
  // No dump is as short as 4 ms. But many departures at once share one look a millisecond.
  const auto pause = std::chrono::milliseconds(std::max<size_t>(4, watched_.size()));
  Watch& watch = watched_.at({id, admission});
  const Vm* const vm = registry_.find(id);
  const bool is_away = vm != nullptr && vm->admission == admission && life::has_departed(vm->state);
  const Process process(is_away ? vm->spec.pid : 0);
  // One that is ending has no memory.
  const bool has_process = std::strtoul(process.read("statm").c_str(), nullptr, 10) != 0;
  if (!is_away || (vm->spec.pid != 0 && !has_process)) {
    lift_dump_fence(watch);
    return void(watched_.erase({id, admission}));
  }
  const bool is_traced = is_traced_by_criu(process);
  if (std::exchange(watch.is_traced, is_traced) != is_traced) {
    // A time that the caller has given stands.
    if (is_traced) watch.has_callers_time |= is_awaited(*vm);
    if (!watch.has_callers_time) registry_.await_restore(vm->spec.name, is_traced ? control::kUsualMove : 0s);
  }
  const bool is_holder_traced = is_traced || is_traced_by_criu(Process(*watch.holder));
  if (!std::exchange(watch.is_holder_traced, is_holder_traced) && is_holder_traced)
    errands_.add([netns = vm->netns] { flag_late_resets(*netns); });
  after(loop_, pause, [=, this] { watch_for_dump(id, admission); });
}

void Checkpoints::checkpoint(const Vm& vm, const json& request, const Respond& respond) {
  const json& seconds = request.at("seconds");
  if (!seconds.is_number_unsigned() || seconds > control::kLongestMove.count())
    base::fail("a move may take up to {} seconds", control::kLongestMove.count());
  registry_.await_restore(vm.spec.name, std::chrono::seconds(seconds.get<int64_t>()));
  Watch& watch = begin_watch_for_dump(vm);
  watch.has_callers_time = true;
  // A fence only begins the move's blackout early. Programs that stay would lose resets by it.
  const bool is_fenced = !watch.fence && !request.value("runs_on", false) && !request.contains("root") &&
                         std::ranges::count_if(vm.enrolments, &control::Enrolment::runs_programs) <= 1;
  if (is_fenced) watch.fence = std::make_shared<std::optional<sockets::DumpFence>>();
  errands_.add(
      [netns = vm.netns, spec = vm.spec, root = request.value("root", 0), holder = watch.holder,
       fence = is_fenced ? watch.fence : nullptr]() mutable -> json {
        if (fence) raise(*std::exchange(fence, nullptr), *netns, spec.netns);
        control::Checkpoint made = pack(*netns, root, kDetachingForDump, *holder);
        made.incarnation = spec.incarnation;
        made.addresses = spec.addresses;
        return made;
      },
      [respond](std::future<json> made) { respond([&] { return made.get(); }); });
}

// To wait for the kernel would only lengthen the restore.
void Checkpoints::fence(const json& request, const Respond& respond) {
  const std::string netns = request.at("netns");
  std::vector<Address> addresses;
  for (const std::string address : request.value("addresses", json::array()))
    addresses.push_back(Address::parse(address));
  const base::Descriptor opened = sockets::try_open_netns(netns);
  if (!opened) return respond([] { return json::object(); });  // an agent in a pod lacks the host's mounts
  const uint64_t cookie = sockets::cookie_of_netns(opened.get());
  if (request.value("on", true)) {
    lifting_.erase(cookie);
    note_loose_end(kFence, cookie, netns);
    change_fence(netns, kFence, [addresses](Fence& fence) {
      fence.raise(addresses, std::chrono::system_clock::now() + control::kUsualMove);
    });
  } else {
    lift_fences(netns, cookie);
    for (auto& [vm, watch] : watched_) {
      if (watch.netns_cookie == cookie) lift_dump_fence(watch);
    }
  }
  respond([] { return json::object(); });
}

void Checkpoints::lift_fences(const std::string& netns, uint64_t netns_cookie) {
  if (!lifting_.insert(netns_cookie).second) return;
  for (const char* table : {kFence, kEarlyFence}) change_fence(netns, table, &Fence::lift);
  fencings_.add([] {},
                [=, this](std::future<void>) {
                  if (lifting_.erase(netns_cookie) != 0) note_loose_end(kFence, netns_cookie, "");
                });
}

void Checkpoints::change_fence(const std::string& netns, const char* table,
                               std::function<void(Fence&)> change) {
  fencings_.add([closings = errands_, netns, table, change = std::move(change)] {
    try {
      std::shared_ptr<Fence> fence = fence_in(netns, table);
      change(*fence);
      closings.add([slow_to_close = std::move(fence)] {});
    } catch (const std::exception& error) {
      if (std::error_code gone; std::filesystem::exists(netns, gone))
        log::warning("fence_not_changed", {{"netns", netns}, {"error", error.what()}});
    }
  });
}

void Checkpoints::await_mounts() {
  mounts_.async_wait(asio::posix::descriptor_base::wait_error, [this](std::error_code cancelled) {
    if (cancelled) return;
    await_mounts();
    look_for_namespaces();
  });
}

// An engine gives a namespace its address well before it calls the runtime, which only then can ask for a
// fence. So each new one is fenced for the addresses of the VMs that are between a dump and a restore.
void Checkpoints::look_for_namespaces() {
  std::vector<Address> awaited;
  for (const fleet::AddressRecord& each : crashes_.awaited()) awaited.push_back(each.key.address);
  const std::set<std::string> earlier = std::exchange(namespaces_, {});
  std::error_code missing;
  for (const auto& entry : std::filesystem::directory_iterator(kNamespaces, missing)) {
    if (struct statfs system{}; !earlier.contains(entry.path())) {
      if (statfs(entry.path().c_str(), &system) != 0 || system.f_type != NSFS_MAGIC) continue;
      if (!awaited.empty()) fence_early(entry.path(), awaited);
    }
    namespaces_.insert(entry.path());
  }
}

void Checkpoints::fence_early(const std::string& netns, const std::vector<Address>& awaited) {
  fenced_early_.insert(netns);
  change_fence(netns, kEarlyFence, [awaited](Fence& fence) {
    fence.raise(awaited, std::chrono::system_clock::now() + kEarlyFenceLasts);
  });
  after(loop_, kEarlyFenceLasts, [this, netns] { lift_early_fence(netns); });
}

void Checkpoints::lift_early_fence(const std::string& netns) {
  if (fenced_early_.erase(netns) != 0) change_fence(netns, kEarlyFence, &Fence::lift);
}

}  // namespace nearwire::agent
