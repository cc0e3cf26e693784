#include "agent/daemon/checkpoints.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <asio/steady_timer.hpp>

#include "agent/fleet/message.hpp"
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

std::shared_ptr<Fence> fence_in(const std::string& netns, const char* table) {
  const base::NetnsVisit visit(sockets::open_netns(netns).get());
  return std::make_shared<Fence>(table);
}

void after(asio::io_context& loop, Clock::duration time, std::function<void()> act) {
  const auto timer = std::make_shared<asio::steady_timer>(loop, time);
  timer->async_wait([timer, act = std::move(act)](std::error_code) { act(); });
}

}  // namespace

Checkpoints::Checkpoints(asio::io_context& loop, Registry& registry, fleet::CrashMonitor& crashes,
                         const std::filesystem::path& state_folder)
    : loop_(loop),
      registry_(registry),
      crashes_(crashes),
      errands_(loop, kMostThreads, Errands::Growth::kAtOnce),
      fencings_(loop),
      mounts_(loop) {
  if (state_folder != control::kMachineStateFolder) return;
  mounts_.assign(base::open_file("/proc/self/mountinfo", O_RDONLY).release());
  await_mounts();
  // Once the registry has its VMs back. A restore may have begun while there was no worker.
  asio::post(loop, [this] {
    for (const auto& [name, vm] : registry_.members()) namespaces_.insert(vm->spec.netns);
    look_for_namespaces();
  });
}

bool Checkpoints::obey(const std::string& command, const json& request, const Respond& respond) {
  if (command == "detach") {
    detach(departed(request.at("name")), respond);
  } else if (command == "checkpoint") {
    checkpoint(departed(request.at("name")), request.at("seconds"), respond);
  } else if (command == "fence") {
    fence(request, respond);
  } else {
    return false;
  }
  return true;
}

uint64_t Checkpoints::incarnation_for(const control::VmSpec& vm, const json& request) const {
  if (request.value("/enrolments/0/network"_json_pointer, "").empty() ||
      registry_.members().contains(vm.name))
    return 0;
  for (const fleet::AddressRecord& awaited : crashes_.awaited()) {
    if (awaited.key.tenant == fleet::hash_of(vm.tenant) &&
        std::ranges::count(vm.addresses, awaited.key.address.text()) > 0)
      return awaited.incarnation;
  }
  return 0;
}

void Checkpoints::note_registration(const control::VmSpec& vm, const json& request) {
  const json enrolments = request.value("enrolments", json::array());
  const auto is_plugins = [](const json& each) { return !each.value("network", "").empty(); };
  if (!enrolments.empty() && std::all_of(enrolments.begin(), enrolments.end(), is_plugins)) return;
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

void Checkpoints::detach(const Vm& vm, const Respond& respond) {
  if (vm.spec.pid != 0 && watched_.emplace(vm.id, vm.admission).second)
    watch_for_dump(vm.id, vm.admission, false);
  // A process can stall any look into it, and that must not hold up a departure.
  const auto answer = [respond, is_given = std::make_shared<bool>()](const std::vector<int>& still_tied) {
    if (!std::exchange(*is_given, true)) respond([&] { return json{{"still_tied", still_tied}}; });
  };
  after(loop_, 2 * kDetaching, [answer] { answer({}); });
  errands_.add([&loop = loop_, netns = vm.netns, answer] {
    asio::post(loop, std::bind_front(answer, agent::detach(*netns, kDetaching)));
  });
}

// A dump ends the VM's process just as a crash does. Only its tracer tells the two apart, for a caller that
// has not said which it is.
void Checkpoints::watch_for_dump(VmId id, uint64_t admission, bool was_traced) {
  // No dump is as short as 4 ms. But many departures at once share one look a millisecond.
  const auto pause = std::chrono::milliseconds(std::max<size_t>(4, watched_.size()));
  const Vm* const vm = registry_.find(id);
  const bool is_away = vm != nullptr && vm->admission == admission && life::has_departed(vm->state);
  const Process process(is_away ? vm->spec.pid : 0);
  const pid_t tracer = process.tracer();
  // One that is ending has no memory.
  if (!is_away || std::strtoul(process.read("statm").c_str(), nullptr, 10) == 0)
    return void(watched_.erase({id, admission}));
  const bool is_traced = tracer != 0 && Process(tracer).read("comm") == "criu\n";
  if (is_traced != was_traced) crashes_.await_restore(vm->spec.name, is_traced ? control::kUsualMove : 0s);
  after(loop_, pause, [=, this] { watch_for_dump(id, admission, is_traced); });
}

void Checkpoints::checkpoint(const Vm& vm, const json& seconds, const Respond& respond) {
  if (!seconds.is_number_unsigned() || seconds > control::kLongestMove.count())
    base::fail("a move may take up to {} seconds", control::kLongestMove.count());
  crashes_.await_restore(vm.spec.name, std::chrono::seconds(seconds.get<int64_t>()));
  errands_.add(
      [netns = vm.netns, spec = vm.spec]() -> json {
        control::Checkpoint made = pack(*netns, kDetachingForDump);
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
  if (request.value("on", true)) {
    change_fence(netns, kFence, [addresses](Fence& fence) {
      fence.raise(addresses, std::chrono::system_clock::now() + control::kUsualMove);
    });
  } else {
    for (const char* table : {kFence, kEarlyFence}) change_fence(netns, table, &Fence::lift);
  }
  respond([] { return json::object(); });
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
