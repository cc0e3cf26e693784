// The scenarios that run chains of stock servers. Every chain serves the same pages, which lie in Redis and
// in PostgreSQL, and the asker checks each byte.
#include <fmt/format.h>

#include "base/files.hpp"
#include "base/paths.hpp"
#include "bench/programs.hpp"

namespace nearwire::bench {
namespace {

constexpr int kBehindSidecar = kServerPort + 1;
constexpr int kSidecarsExit = kServerPort + 2;

constexpr const char* kHaproxyDefaults = R"(defaults
  mode http
  timeout connect 60s
  timeout client 1d
  timeout server 1d
)";
constexpr const char* kClassPath =
    "/usr/share/java/tomcat10-embed-core.jar:/usr/share/java/jakarta-annotation-api.jar:"
    "/usr/share/java/HikariCP.jar:/usr/share/java/slf4j-api.jar:/usr/share/java/slf4j-nop.jar:"
    "/usr/share/java/postgresql.jar";

std::string at(lab::Vm vm) {
  return endpoint(vm.ipv4());
}

std::string stock_part(const char* name) {
  return std::filesystem::path(base::installed_part("stock")) / name;
}

// The servers of one trial, each in the next VM that is free. A chain is built from its end, and each
// function returns the VM to call.
class Servers {
 public:
  Servers(const Rig& rig, uint64_t seed) : rig_(rig) {
    all.push_back(serve_redis(rig, redis_));
    all.push_back(serve_postgres(rig, postgres_));
    const Words fill{"/usr/bin/python3", stock_part("fill.py"), write_site(rig, seed, web_options()),
                     at(redis_), at(postgres_)};
    rig.start(kAskerVm, fill)->finish(kStartAndEnd);
  }

  lab::Vm flask() {
    const lab::Vm vm = take_vm();
    return serve(vm, {"env", "PYTHONDONTWRITEBYTECODE=1", "gunicorn", "--workers=4", "--bind=" + at(vm),
                      "--pythonpath=" + stock_part(""),
                      fmt::format("pages:create('{}', '{}')", at(redis_), at(postgres_))});
  }

  lab::Vm node() {
    const lab::Vm vm = take_vm();
    return serve(vm,
                 {"env", "NODE_PATH=/usr/share/nodejs", "node", stock_part("pages.js"), at(vm), at(redis_)});
  }

  lab::Vm node_relay(lab::Vm next) {
    const lab::Vm vm = take_vm();
    return serve(vm, {"node", stock_part("relay.js"), vm.ipv4(), next.ipv4(), std::to_string(kServerPort)});
  }

  lab::Vm tomcat() {
    const lab::Vm vm = take_vm();
    const std::string folder = rig_.folder();
    Process("javac", {"javac", "-cp", kClassPath, "-d", folder, stock_part("Pages.java")})
        .finish(kStartAndEnd);
    return serve(vm, {"java", "-cp", folder + ":" + kClassPath, "Pages", at(vm), at(postgres_), folder});
  }

  lab::Vm go() {
    const lab::Vm vm = take_vm();
    return serve(vm, catalogue(at(vm)));
  }

  // A Go gateway and a Go catalogue, whose calls all pass through an HAProxy in their own VM.
  lab::Vm go_behind_sidecars() {
    const std::string inner = endpoint("127.0.0.1", kBehindSidecar);
    const std::string exit = endpoint("127.0.0.1", kSidecarsExit);
    const lab::Vm back = serve(take_vm(), catalogue(inner), kBehindSidecar);
    haproxy_in(back, {{at(back), inner}});
    const lab::Vm front =
        serve(take_vm(), gopher(rig_, "gateway", inner, "catalogue.go") + Words{exit}, kBehindSidecar);
    return haproxy_in(front, {{exit, at(back)}, {at(front), inner}});
  }

  lab::Vm haproxy(lab::Vm next) {
    const lab::Vm vm = take_vm();
    return haproxy_in(vm, {{at(vm), at(next)}});
  }

  // By default nginx makes a connection for each request.
  lab::Vm nginx(lab::Vm next) {
    const lab::Vm vm = take_vm();
    all.push_back(serve_nginx(
        rig_, vm,
        fmt::format("server {{ listen {}; keepalive_timeout 1d; location / {{ proxy_pass http://{}; }} }}",
                    kServerPort, at(next))));
    return vm;
  }

  lab::Vm nginx_with_pool(lab::Vm next) {
    const lab::Vm vm = take_vm();
    all.push_back(relay_by_nginx(rig_, vm, next));
    return vm;
  }

  static constexpr lab::Vm kAskerVm{0};
  static constexpr int kVmsBesideChains = 3;
  Processes all;

 private:
  lab::Vm take_vm() { return {next_vm_++}; }

  lab::Vm serve(lab::Vm vm, const Words& command, int port = kServerPort) {
    all.push_back(rig_.serve(vm, port, command));
    return vm;
  }

  Words catalogue(const std::string& own) const {
    return gopher(rig_, "catalogue", own, "catalogue.go") + Words{at(redis_), at(postgres_)};
  }

  lab::Vm haproxy_in(lab::Vm vm, const std::vector<std::pair<std::string, std::string>>& routes) {
    std::string config = kHaproxyDefaults;
    for (const auto& [from, to] : routes)
      config += fmt::format("listen {0}\n  bind {0}\n  server only {1}\n", from, to);
    const std::string file = rig_.folder() / (vm.name() + ".cfg");
    base::replace_file(file, config);
    return serve(vm, {"/usr/sbin/haproxy", "-db", "-f", file});
  }

  const Rig& rig_;
  const lab::Vm redis_{1};
  const lab::Vm postgres_{2};
  int next_vm_ = kVmsBesideChains;
};

struct Chain {
  const char* name;
  int vms;
  lab::Vm (*build)(Servers& servers);
};

const std::vector<Chain> kShop{
    {"nginx, Flask, Redis and PostgreSQL", 2, [](Servers& all) { return all.nginx(all.flask()); }},
    {"HAProxy, Node and Redis", 2, [](Servers& all) { return all.haproxy(all.node()); }},
    {"HAProxy, Tomcat and PostgreSQL", 2, [](Servers& all) { return all.haproxy(all.tomcat()); }},
    {"HAProxy, Go, Redis and PostgreSQL", 2, [](Servers& all) { return all.haproxy(all.go()); }},
    {"Two Go services behind sidecars", 2, [](Servers& all) { return all.go_behind_sidecars(); }},
};

const Chain kLongChain{"A chain of six stock servers", 4, [](Servers& all) {
                         return all.haproxy(all.nginx_with_pool(all.node_relay(all.go())));
                       }};

// The asker has more connections than requests in flight, so that at peak the fast chains do not take the
// slow ones' share.
Subject subject_of(const std::string& name, const std::vector<Chain>& chains, const Words& asking,
                   bool drained = false) {
  int vms = Servers::kVmsBesideChains;
  for (const Chain& chain : chains) vms += chain.vms;
  const auto start = [=](const Rig& rig, uint64_t seed) {
    if (drained && rig.uses(Carrier::kNearwire))
      rig.nearwire({"agent", "drain", "--state-dir", rig.lab().agent_folder(lab::Host{0})});
    Servers servers(rig, seed);
    std::vector<lab::Vm> fronts(chains.size());
    std::ranges::transform(chains, fronts.begin(), [&](const Chain& chain) { return chain.build(servers); });
    auto client = rig.start(Servers::kAskerVm, asker(rig, seed, asking, fronts));
    return Workload(rig, std::move(servers.all), all_of(std::move(client)));
  };
  return {name, {.vms = vms}, start, kWebConcurrency};
}

// Node needs the whole warm-up to compile its code.
Cases chain(const Settings& settings) {
  const Subject subject = subject_of(kLongChain.name, {kLongChain}, web_options());
  return {load_case(subject, settings), peak_case(subject, settings)};
}

// Callers reconnect after 250 requests on average.
Words shoppers(size_t chains) {
  return {"--protocol=http", "--size=1500", "--lifetime=500",
          fmt::format("--connections={}", kWebConcurrency * chains)};
}

Cases stock(const Settings& settings) {
  const Words asking = shoppers(kShop.size());
  Cases cases{load_case(subject_of("The whole stock shop", kShop, asking), settings),
              load_case(subject_of("The drained stock shop", kShop, asking, true), settings)};
  for (const Chain& each : kShop)
    cases.push_back(load_case(subject_of(each.name, {each}, shoppers(1)), settings));
  return cases;
}

}  // namespace

std::vector<Scenario> stock_scenarios() {
  return {
      {"chain", "HAProxy, nginx, Node, Go, Redis and PostgreSQL in a chain, at 40% and at peak", chain},
      {"stock",
       "A shop of five chains of stock software at 40%: whole, with its agent drained, and each chain alone",
       stock,
       {{"--warmup", "10"}, {"--turns", "20"}, {"--seconds", "10"}}},
  };
}

}  // namespace nearwire::bench
