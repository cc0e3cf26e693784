#include "doctor/doctor.hpp"

#include <linux/capability.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/utsname.h>

#include <sstream>

#include "agent/daemon/configuration.hpp"
#include "agent/daemon/host_names.hpp"
#include "agent/fleet/identity.hpp"
#include "backstop/backstop.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/mounts.hpp"
#include "base/paths.hpp"
#include "control/client.hpp"
#include "control/places.hpp"
#include "doctor/pings.hpp"
#include "doctor/probes.hpp"
#include "doctor/real_vms.hpp"
#include "doctor/reconnecting.hpp"
#include "doctor/rerouting.hpp"
#include "doctor/restarts.hpp"
#include "sockets/tickets.hpp"

namespace nearwire::doctor {
namespace {

constexpr std::pair kOldestKernel{5, 15};  // the first with SO_BUF_LOCK
constexpr uint64_t kEnoughDescriptors = 16384;
constexpr uint64_t kEnoughMappings = 32768;

uint64_t sysctl(std::string name) {
  std::ranges::replace(name, '.', '/');
  return std::stoull(base::read_file("/proc/sys/" + name));
}

std::string at_least(const char* what, uint64_t value, uint64_t wanted) {
  if (value < wanted) base::fail("{} is {}, and a full host needs {}", what, value, wanted);
  return fmt::format("{} is {}", what, value);
}

std::string check_privileges() {
  if (geteuid() != 0)
    base::fail("this is not root, which the agent and the lab need, and `nearwire run` does not");
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, 2> held{};
  base::check(syscall(SYS_capget, &header, held.data()), "cannot read this process's capabilities");
  std::vector<const char*> missing;
  for (const auto& [number, name] : {std::pair{CAP_NET_ADMIN, "CAP_NET_ADMIN"},
                                     {CAP_NET_RAW, "CAP_NET_RAW"},
                                     {CAP_SYS_ADMIN, "CAP_SYS_ADMIN"},
                                     {CAP_SYS_PTRACE, "CAP_SYS_PTRACE"},
                                     {CAP_SYS_NICE, "CAP_SYS_NICE"},
                                     {CAP_FOWNER, "CAP_FOWNER"},
                                     {CAP_DAC_OVERRIDE, "CAP_DAC_OVERRIDE"}}) {
    if ((held[0].effective & 1U << number) == 0) missing.push_back(name);
  }
  if (!missing.empty()) base::fail("root lacks {}", fmt::join(missing, ", "));
  return "root, with every capability that the agent uses";
}

std::string check_kernel() {
  utsname system{};
  uname(&system);
  std::pair<int, int> version{};
  char dot = 0;
  std::istringstream(system.release) >> version.first >> dot >> version.second;
  if (version < kOldestKernel)
    base::fail("Linux {} is older than {}.{}", system.release, kOldestKernel.first, kOldestKernel.second);
  return fmt::format("Linux {} on {}", system.release, system.machine);
}

std::string check_installation() {
  for (const char* part : {"libnearwire.so", "nearwire-loader"}) base::installed_part(part);
  return fmt::format("under {}", base::install_prefix().native());
}

std::string check_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return at_least("the hard limit on open files", limit.rlim_max, kEnoughDescriptors);
}

std::string check_configuration(const std::string& file, const std::vector<std::filesystem::path>& folders) {
  // The machine's agent may have been started with a file or overrides of its own, as the chart's is.
  const bool is_machines = file.empty() && folders.size() == 1 &&
                           folders[0] == control::kMachineStateFolder &&
                           control::has_running_agent(folders[0]);
  const agent::Settings settings =
      is_machines ? agent::settings_on_disk(folders[0]) : agent::load_settings({"", file, {}});
  const fleet::FleetIdentity identity(agent::configure(settings).fleet());
  if (identity.alone) return "valid; with no fleet.listen, crashes on other hosts go unnoticed";
  agent::require_own_address(identity.self.endpoint.text());
  const bool v4 = identity.self.endpoint.address.is_v4();
  for (const std::string& peer : settings.fleet_peers)
    agent::resolve(peer, identity.self.endpoint.address.family());
  const char* deaf = v4 ? "net.ipv4.icmp_echo_ignore_all" : "net.ipv6.icmp.echo_ignore_all";
  if (sysctl(deaf) != 0)
    base::fail("{} is set, so other hosts would take a restart of this agent for a crash", deaf);
  return fmt::format("valid, in a fleet as {}", settings.fleet_listen);
}

std::string check_agents(const std::vector<std::filesystem::path>& folders) {
  size_t vms = 0;
  for (const auto& folder : folders) vms += control::Client::if_running(folder).status().at("vms").size();
  return fmt::format("{} running, with {} VMs", folders.size(), vms);
}

// An agent may run under a filter that this command does not.
std::string check_bpf(const std::vector<std::filesystem::path>& folders) {
  for (const auto& folder : folders) {
    nlohmann::json status;
    try {
      status = control::Client::if_running(folder).status();
    } catch (const std::exception&) {
      continue;  // check_agents reports that
    }
    if (const std::string refusal = status.value("bpf_refusal", ""); !refusal.empty())
      base::fail("BPF is refused to the agent of {}: {}", status.value("host", ""), refusal);
  }
  return probe_bpf();
}

std::string check_tickets(const std::vector<std::filesystem::path>& folders) {
  std::string cgroup = sockets::kRootCgroup;
  for (const auto& folder : folders) {
    if (!control::has_running_agent(folder)) continue;  // check_agents reports that
    const nlohmann::json status = control::Client::if_running(folder).status();
    if (const std::string own = status.value("cgroup", ""); !own.empty()) cgroup = own;
    if (const std::string refusal = status.value("tickets_refusal", ""); !refusal.empty())
      base::fail("the agent of {} has no tickets: {}", status.value("host", ""), refusal);
  }
  if (!sockets::has_ticket_programs(cgroup)) {
    const std::string mount = base::find_cgroup2_mount().value_or(cgroup);
    const bool is_elsewhere = cgroup == sockets::kRootCgroup && mount != cgroup;
    base::fail("{} has no programs for tickets{}", cgroup,
               is_elsewhere ? fmt::format(". cgroup2 is at {}, so set cgroup to that", mount) : "");
  }
  return fmt::format("attached to {}", cgroup);
}

std::string check_backstop() {
  if (!backstop::is_attached()) {
    base::fail(
        "not attached, so a call that goes round Nearwire can skip bytes, and Ruby with YJIT stays on TCP");
  }
  if (const uint64_t missed = geteuid() == 0 ? backstop::status().at("calls_missed").get<uint64_t>() : 0)
    base::fail("attached, but the kernel has skipped it in {} calls", missed);
  return "attached";
}

std::string check_fleet(const std::vector<std::filesystem::path>& folders) {
  int hosts = 0;
  for (const auto& folder : folders) {
    const nlohmann::json status = control::Client::if_running(folder).status();
    const std::string name = status.at("host");
    const agent::Settings in_force = control::Client::if_running(folder).call("settings");
    const agent::Settings wanted = agent::settings_on_disk(folder);
    if (exists(folder / agent::kInvocationFileName) && in_force.fleet_listen != wanted.fleet_listen)
      base::fail("{} has not taken up its fleet.listen: run nearwire agent reload", name);
    const nlohmann::json& fleet = status.at("fleet");
    hosts = fleet.at("known_hosts");
    if (const int silent = hosts - fleet.at("reachable_hosts").get<int>())
      base::fail("{} cannot reach {} of {} hosts", name, silent, hosts);
    if (const int mute = fleet.at("mute_hosts"))
      base::fail("the agents of {} hosts do not answer {}", mute, name);
    if (const auto deaf = hosts_deaf_to_pings(folder); !deaf.empty())
      base::fail("{} hosts do not answer the pings of {}, such as {}", deaf.size(), name,
                 deaf.begin()->text());
  }
  return fmt::format("{} of {} hosts answer", hosts, hosts);
}

// The next silence may be somewhat longer than any so far.
std::string check_silences(const std::vector<std::filesystem::path>& folders) {
  std::chrono::duration<double> longest{};
  for (const auto& folder : folders) {
    const nlohmann::json status = control::Client::if_running(folder).status();
    const agent::Settings settings = control::Client::if_running(folder).call("settings");
    const std::chrono::duration<double> allowed = fleet::patience_of(settings.fleet_partition_ms).with_one;
    const decltype(longest) seen = fleet::Time(status.at("fleet").value("longest_silence_ms", int64_t{0}));
    if (seen >= allowed * 3 / 4) {
      base::fail("{} has not heard a healthy host for {:.1f} s, and resets connections after {:.1f} s",
                 status.value("host", ""), seen.count(), allowed.count());
    }
    longest = std::max(longest, seen);
  }
  return fmt::format("the longest of a healthy host was {:.1f} s", longest.count());
}

std::vector<Check> checks_of_any_agent(const std::vector<std::filesystem::path>& folders) {
  using enum Outcome;
  return {
      {"privileges", geteuid() == 0 ? kFailed : kWarning, false, check_privileges,
       "Run it with sudo, on the host itself or in a privileged container."},
      {"kernel", kFailed, false, check_kernel, "Boot a newer kernel."},
      {"installation", kFailed, false, check_installation, "Install the package again, or run make install."},
      {"namespaces", kFailed, true, probe_namespaces,
       "Use a kernel with CONFIG_NET_NS, and raise user.max_net_namespaces."},
      {"shared-memory", kFailed, false, probe_shared_memory,
       "Use a kernel with CONFIG_MEMFD_CREATE, and let memfd_create through any seccomp filter."},
      {"process-access", kFailed, true, probe_process_access,
       "Set kernel.yama.ptrace_scope to 2 or less and reboot, and let pidfd_getfd through any seccomp "
       "filter."},
      {"socket-reset", kFailed, true, probe_socket_reset,
       "Run modprobe tcp_diag, on a kernel with CONFIG_INET_TCP_DIAG and CONFIG_INET_DIAG_DESTROY."},
      {"bpf", kFailed, true, [=] { return check_bpf(folders); },
       "Use a kernel with CONFIG_BPF_SYSCALL, and let the agent's bpf calls through any seccomp filter or "
       "security module. Until then all connections use TCP."},
      {"descriptors", kWarning, false, check_descriptors,
       "Raise it with ulimit -Hn, or LimitNOFILE in the agent's unit."},
      {"mappings", kWarning, false,
       [] { return at_least("vm.max_map_count", sysctl("vm.max_map_count"), kEnoughMappings); },
       "Run sysctl -w vm.max_map_count=65530."},
  };
}

std::vector<Check> checks_of_host(const std::string& config_file,
                                  const std::vector<std::filesystem::path>& folders) {
  using enum Outcome;
  std::vector<Check> checks{
      {"backstop", kWarning, false, check_backstop,
       "Run nearwire backstop attach, which says why if it cannot. It needs a kernel with "
       "CONFIG_DEBUG_INFO_BTF and CONFIG_BPF_EVENTS, and a fully preemptible one needs bpf in its lsm= "
       "option."},
      {"socket-maps", kWarning, true, [=] { return check_rerouting(folders); },
       "Run nearwire ss to see which. To give them rings, have the tracer, accelerator or firewall helper "
       "leave those VMs alone."},
      {"reconnecting", kWarning, true, [=] { return check_reconnecting(folders); },
       "Keep those connections open. One that carries a single request ends too soon for rings."},
      {"restarts", kWarning, true, [=] { return check_restarts(folders); },
       "Restart those programs when you can. They keep their connections until then."},
      {"configuration", kFailed, true, [=] { return check_configuration(config_file, folders); },
       "Correct that, then run nearwire agent reload. See nearwire-agent.toml(5)."},
      {"agent", kWarning, true, [=] { return check_agents(folders); },
       "Run systemctl start nearwire. Until then all connections use TCP."},
      {"tickets", kWarning, true, [=] { return check_tickets(folders); },
       "Run nearwire tickets attach, or set cgroup to a cgroup2 folder. They need CONFIG_CGROUP_BPF and "
       "CONFIG_DEBUG_INFO_BTF. Until then the agent pairs each connection itself, which is slower."},
      {"fleet", kFailed, true, [=] { return check_fleet(folders); },
       "Start every host's agent, give all the same key, and let ICMP echo and UDP to fleet.listen through."},
      {"silences", kWarning, true, [=] { return check_silences(folders); },
       "Set fleet.partition_ms to \"patient\" on every host, or to a number above that silence. A crashed "
       "host's partners then wait that long for their errors."},
      {"lab", kWarning, false, [] { return fmt::format("cgroup2 is at {}", base::cgroup2_mount().native()); },
       "Mount cgroup2. Only the lab, the demo and the benchmarks need it."},
  };
  std::ranges::copy(checks_of_real_vms(folders), std::back_inserter(checks));
  return checks;
}

bool needs_agent(const Check& check) {
  return check.name == std::string_view("fleet") || check.name == std::string_view("silences");
}

bool has_agent(const std::vector<Finding>& findings) {
  return std::ranges::any_of(findings, [](const Finding& each) {
    return each.check == std::string_view("agent") && each.outcome == Outcome::kOk;
  });
}

}  // namespace

std::vector<Finding> examine(const std::string& config_file,
                             const std::vector<std::filesystem::path>& state_folders, bool is_guest) {
  is_guest = is_guest || is_meant_as_guest();
  std::vector<Check> checks = is_guest ? checks_of_any_agent({}) : checks_of_any_agent(state_folders);
  std::ranges::copy(is_guest ? checks_of_guest() : checks_of_host(config_file, state_folders),
                    std::back_inserter(checks));
  std::vector<Finding> findings;
  for (const Check& check : checks) {
    if (check.needs_root && geteuid() != 0) {
      findings.push_back({check.name, Outcome::kSkipped, "needs root", ""});
    } else if (needs_agent(check) && !has_agent(findings)) {
      findings.push_back({check.name, Outcome::kSkipped, "needs the agent", ""});
    } else {
      try {
        findings.push_back({check.name, Outcome::kOk, check.run(), ""});
      } catch (const std::exception& error) {
        findings.push_back({check.name, check.failure, error.what(), check.fix});
      }
    }
  }
  return findings;
}

}  // namespace nearwire::doctor
