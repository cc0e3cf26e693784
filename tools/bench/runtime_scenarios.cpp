// The scenarios that run a mesh of services written for a stock runtime.
//
// All have Larkspur's call graph on 24 VMs: two askers in place of its gateways, and 22 services in tiers 1
// to 3. A service is told its address, its tier and its peers, each of them as often as its popularity says.
// It passes the body of each request on to 1 + body[4 * tier] % 3 peers, of which number i is peers[body[4 *
// tier + 1 + i] % their count]. So a request makes 1 + 2 + 4 calls on average. The right answer is the body
// without its first byte. Every caller checks that, and ends at a wrong one.
#include <fmt/format.h>

#include "base/files.hpp"
#include "base/paths.hpp"
#include "bench/programs.hpp"
#include "bench/shop.hpp"

namespace nearwire::bench {
namespace {

constexpr int kVms = 24;
constexpr size_t kConcurrency = 64;
constexpr size_t kLargestBody = 16 << 10;
constexpr double kUsualQuota = 0.5;

constexpr int kBehindSidecar = kServerPort + 1;
constexpr int kFirstOutboundPort = 8000;  // plus the number of the peer's VM

constexpr const char* kSidecarConfig = R"(global
  nbthread 2
  maxconn 2000
defaults
  mode http
  retries 0
  http-reuse always
  timeout connect 60s
  timeout client 1d
  timeout server 1d
)";
constexpr const char* kSidecarRoute = R"(listen {0}
  bind {0}
  server only {1} pool-purge-delay 1d
)";

struct Runtime {
  const char* name;
  // The command of a service that listens at `own`, without its tier and peers.
  std::function<Words(const Rig& rig, const std::string& own)> command;
  const char* warmup;                     // seconds, which a compiler of hot code needs
  const char* protocol = "http-service";  // of the askers
  bool sidecars = false;
};

// Whom a VM calls. The k-th most popular is named 12 / k times.
std::vector<lab::Vm> peers_of(const larkspur::Plan& plan) {
  std::vector<lab::Vm> peers;
  for (size_t rank = 0; rank < plan.local.size(); ++rank) {
    peers.insert(peers.end(), 12 / (rank + 1), lab::Vm{static_cast<int>(plan.local[rank].vm)});
  }
  return peers;
}

// HAProxy takes the VM's calls both ways, as in a service mesh.
Server start_sidecar(const Rig& rig, lab::Vm vm, const larkspur::Plan& plan) {
  std::string config = kSidecarConfig;
  for (const larkspur::Edge& edge : plan.local) {
    const lab::Vm peer{static_cast<int>(edge.vm)};
    config += fmt::format(kSidecarRoute, endpoint("127.0.0.1", kFirstOutboundPort + peer.number),
                          endpoint(peer.ipv4()));
  }
  config += fmt::format(kSidecarRoute, endpoint(vm.ipv4()), endpoint("127.0.0.1", kBehindSidecar));
  const std::string file = rig.folder() / (vm.name() + ".cfg");
  base::replace_file(file, config);
  return rig.serve(vm, kServerPort, {"/usr/sbin/haproxy", "-db", "-f", file});
}

Workload start_mesh(const Rig& rig, uint64_t seed, const Runtime& runtime, double quota) {
  const larkspur::Topology topology = topology_of(rig);
  const int port = runtime.sidecars ? kBehindSidecar : kServerPort;
  Processes servers;
  Processes sidecars;
  std::vector<std::pair<lab::Vm, Words>> askers;
  for (const lab::Vm vm : rig.vms()) {
    const larkspur::Plan plan = make_plan(topology, {.seed = seed}, vm.number);
    const std::vector<lab::Vm> peers = peers_of(plan);
    if (plan.tier == larkspur::Tier::kGateway) {
      const Words options{fmt::format("--protocol={}", runtime.protocol),
                          fmt::format("--size={}", kLargestBody),
                          fmt::format("--connections={}", 2 * peers.size())};
      askers.emplace_back(vm, asker(rig, seed, options, peers));
      continue;
    }
    rig.groups().set_quota(vm.name(), quota);
    Words command = runtime.command(rig, endpoint(runtime.sidecars ? "127.0.0.1" : vm.ipv4(), port));
    command.push_back(std::to_string(static_cast<int>(plan.tier)));
    for (const lab::Vm peer : peers) {
      command.push_back(runtime.sidecars ? endpoint("127.0.0.1", kFirstOutboundPort + peer.number)
                                         : endpoint(peer.ipv4()));
    }
    servers.push_back(rig.start(vm, command));
    if (runtime.sidecars) sidecars.push_back(start_sidecar(rig, vm, plan));
  }
  for (size_t index = 0; index < servers.size(); ++index) {
    rig.await_listening(*servers[index], rig.vms()[askers.size() + index], port);
  }
  std::ranges::move(sidecars, std::back_inserter(servers));
  Processes clients;
  for (const auto& [vm, command] : askers) clients.push_back(rig.start(vm, command));
  return {rig, std::move(servers), std::move(clients)};
}

// The limits are set before the services start, since some runtimes size themselves by them.
Case mesh_case(const Runtime& runtime, const Settings& settings, double quota) {
  const std::string limits = quota > 0 ? fmt::format("with quotas of {:g} cores", quota) : "without limits";
  const Subject subject{
      .name = fmt::format("A mesh of {} {}", runtime.name, limits),
      .rig = {.vms = kVms, .cold = true},
      .start = [=](const Rig& rig, uint64_t seed) { return start_mesh(rig, seed, runtime, quota); },
      .concurrency = kConcurrency,
      .paths = {"tcp", "tcp-homes", "nearwire"},
      .more_paths = {"nearwire-homes"},
      .fixed_homes = true};
  return relative_case(subject, settings, {}, [=](Trial& trial) {
    const auto throttled = [&] {
      int64_t periods = 0;
      for (const lab::Vm vm : trial.rig.vms()) periods += trial.rig.groups().throttled_periods(vm.name());
      return periods;
    };
    return loads_and_peak(trial, settings, [&] {
      const int64_t before = throttled();
      Figures figures = trial.measure();
      if (quota > 0) figures["throttled_periods"] = throttled() - before;
      return figures;
    });
  });
}

Scenario mesh_scenario(const char* name, const char* description, const Runtime& runtime) {
  return {name,
          description,
          [=](const Settings& settings) {
            if (settings.quota) return Cases{mesh_case(runtime, settings, *settings.quota)};
            return Cases{mesh_case(runtime, settings, 0), mesh_case(runtime, settings, kUsualQuota)};
          },
          {{"--warmup", runtime.warmup}, {"--turns", "16"}, {"--seconds", "6"}}};
}

Words go_http(const Rig& rig, const std::string& own) {
  return gopher(rig, "http-mesh", own);
}

Words go_grpc(const Rig& rig, const std::string& own) {
  return gopher(rig, "grpc-mesh", own, "grpc.go");
}

// With the collector that the JVM chooses in a small container. The second compiler is off, since it takes 90
// s to finish and leaves the gain as it is (journal/measuring-what-users-run.md). _JAVA_OPTIONS can turn it
// on.
Words java(const Rig& rig, const std::string& own) {
  if (!exists(rig.folder() / "Service.class")) {
    Process("javac", {"javac", "-d", rig.folder(), base::installed_part("Service.java")})
        .finish(kStartAndEnd);
  }
  return {"java",
          "-Xms128m",
          "-Xmx128m",
          "-XX:+UseSerialGC",
          "-XX:+AlwaysPreTouch",
          "-XX:-UsePerfData",
          "-XX:TieredStopAtLevel=1",
          "-cp",
          rig.folder(),
          "Service",
          own};
}

Words node(const Rig& /*rig*/, const std::string& own) {
  return {"node", base::installed_part("service.js"), own};
}

Words threads(const Rig& /*rig*/, const std::string& own) {
  return {base::installed_part("threaded-service"), own};
}

}  // namespace

std::vector<Scenario> runtime_scenarios() {
  return {
      mesh_scenario("go-mesh",
                    "22 static Go services on net/http, at 40% and at peak, with and without quotas",
                    {"Go's net/http", go_http, "3"}),
      mesh_scenario("grpc-mesh", "The same on gRPC", {"gRPC", go_grpc, "3"}),
      mesh_scenario("jvm-mesh", "The same in Java, with pools of blocking workers", {"JVMs", java, "8"}),
      mesh_scenario("node-mesh", "The same in Node", {"Node", node, "15"}),
      mesh_scenario("thread-mesh", "The same with a thread for each connection, which polls as Thrift's do",
                    {"polling threads", threads, "3", "framed-service"}),
      mesh_scenario("sidecar-mesh", "The Go services, each behind an HAProxy of its own",
                    {"Go behind sidecars", go_http, "3", "http-service", true}),
  };
}

}  // namespace nearwire::bench
