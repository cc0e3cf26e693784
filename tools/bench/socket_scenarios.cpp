// The scenarios that time socket calls, with the asker at both ends or with iperf3.
#include <fmt/format.h>

#include "base/files.hpp"
#include "bench/neighbours.hpp"
#include "bench/pair.hpp"
#include "bench/scenario.hpp"

namespace nearwire::bench {
namespace {

enum class Scarcity { kNone, kHogs, kQuota };

struct Echo {
  const char* io = "read";
  const char* wait = "epoll";
  size_t size = 64;
  size_t reply_size = 0;  // as the request
  size_t threads = 1;
  size_t connections = 1;
};

Case echo_case(std::string name, const Echo& echo, Seconds window, Scarcity scarcity = Scarcity::kNone) {
  const auto trial = [=](const Rig& rig, const Round& round) {
    const uint64_t seed = round.seed;
    const Words command =
        asker(rig, seed,
              {fmt::format("--io={}", echo.io),
               fmt::format("--wait={}", rig.uses(Carrier::kQueues) ? "block" : echo.wait),
               fmt::format("--size={}", echo.size),
               fmt::format("--reply-size={}", echo.reply_size > 0 ? echo.reply_size : echo.size),
               fmt::format("--threads={}", echo.threads), fmt::format("--connections={}", echo.connections)});
    std::optional<BatchJobs> hogs;
    if (scarcity == Scarcity::kHogs) hogs.emplace(rig);
    const auto server = rig.serve(kServerVm, kServerPort, command + Words{"--answer"});
    Asking asking(rig, command, window);
    std::optional<Quota> quota;
    if (scarcity == Scarcity::kQuota) quota.emplace(rig, "", 0.5);
    const Figures figures = asking.measure();
    server->finish(kStartAndEnd);
    return Rows{{"", figures}};
  };
  return {std::move(name), {}, {"tcp", "nearwire"}, trial};
}

Case with(Case made, const Words& references) {
  made.paths = made.paths + references;
  return made;
}

Cases ping_pong(const Settings& settings) {
  const Seconds window(settings.seconds.value_or(1));
  Cases cases;
  for (const char* wait : {"block", "poll", "epoll"}) {
    const std::string name = fmt::format("64 B ping-pong by {}", wait);
    cases.push_back(with(echo_case(name, {.wait = wait}, window), {"sockmap", "bare"}));
  }
  cases.push_back(echo_case("64 B ping-pong beside a CPU hog on each core", {}, window, Scarcity::kHogs));
  cases.push_back(echo_case("64 B ping-pong under a quota of half a core", {}, window, Scarcity::kQuota));
  cases.push_back(echo_case("64 B ping-pong on one core", {}, window));
  cases.back().rig.cores = 1;
  return cases;
}

constexpr lab::Vm kProxyVm{2};
constexpr const char* kProxyConfig = R"(listen stream
  mode tcp
  option splice-request
  timeout connect 60s
  timeout client 60s
  timeout server 60s
  bind :{0}
  server only {1}:{0}
)";

std::unique_ptr<Process> serve_proxy(const Rig& rig, const Words& options) {
  const std::string config = rig.folder() / "haproxy.cfg";
  base::replace_file(config, fmt::format(kProxyConfig, kServerPort, kServerVm.ipv4()));
  return rig.serve(kProxyVm, kServerPort, Words{"/usr/sbin/haproxy", "-db", "-f", config} + options);
}

// With `proxy_options`, through HAProxy in a third VM.
Case iperf_case(std::string name, const Words& options, Seconds window,
                const std::optional<Words>& proxy_options = {}) {
  const auto trial = [=](const Rig& rig, const Round&) {
    const Words iperf{"iperf3", "--port", std::to_string(kServerPort), "--json"};
    const auto server = rig.serve(kServerVm, kServerPort, iperf + Words{"--server", "--one-off", "-4"});
    const auto proxy = proxy_options ? serve_proxy(rig, *proxy_options) : nullptr;
    Meter meter(rig);
    const Words client{"--client", (proxy ? kProxyVm : kServerVm).ipv4(), "--time",
                       fmt::format("{}", std::ceil(window.count()))};
    const std::string output = rig.start(kClientVm, iperf + client + options)->finish(window + kStartAndEnd);
    meter.stop();
    const nlohmann::json received = nlohmann::json::parse(output).at("end").at("sum_received");
    Figures figures{{"gb_per_second", received.at("bits_per_second").get<double>() / 8e9}};
    figures.update(meter.figures({}));
    return Rows{{"", figures}};
  };
  if (proxy_options) return {std::move(name), {.vms = 3}, {"tcp", "nearwire"}, trial};
  return {std::move(name), {}, {"tcp", "nearwire", "sockmap"}, trial};
}

// iperf3 does not look at what it receives, so a checked stream stands beside each of its runs.
Cases stream(const Settings& settings) {
  const Seconds window(settings.seconds.value_or(2));
  Echo one_way{.wait = "block", .size = 4 << 20, .reply_size = 1};
  Cases cases{iperf_case("iperf3", {}, window), iperf_case("iperf3 with sendfile", {"--zerocopy"}, window),
              with(echo_case("checked stream", one_way, window), {"sockmap", "bare"})};
  one_way.io = "sendfile";
  cases.push_back(with(echo_case("checked stream with sendfile", one_way, window), {"sockmap"}));
  cases.push_back(iperf_case("through HAProxy, splicing", {}, window, Words{}));
  cases.push_back(iperf_case("through HAProxy, copying", {}, window, Words{"-dS"}));
  return cases;
}

Cases sweep(const Settings& settings) {
  Cases cases;
  const auto add = [&](const Echo& echo) {
    const std::string name = fmt::format("{} {} size={} threads={} connections={}", echo.io, echo.wait,
                                         echo.size, echo.threads, echo.connections);
    Case made = echo_case(name, echo, Seconds(settings.seconds.value_or(0.4)));
    made.trial = [all = made.trial](const Rig& rig, const Round& round) {
      const Figures figures = all(rig, round).at(0).second;
      Figures few;
      for (const char* key : {"requests_per_second", "requests_per_cpu_second", "ring_percent"}) {
        if (figures.contains(key)) few[key] = figures[key];
      }
      return Rows{{"", few}};
    };
    cases.push_back(made);
  };
  for (const char* io : {"read", "readv", "recvmsg", "sendfile", "splice"}) {
    for (const size_t size : {1, 1 << 10, 64 << 10, 4 << 20}) add({.io = io, .wait = "block", .size = size});
    add({.io = io, .wait = "block", .size = 1 << 10, .threads = 16, .connections = 16});
  }
  for (const char* wait : {"select", "poll", "epoll"}) {
    for (const size_t connections : {10, 100, 1000, 10'000}) {
      if (connections < FD_SETSIZE || wait != std::string_view("select")) {
        add({.wait = wait, .size = 1 << 10, .connections = connections});
      }
    }
    for (const size_t threads : {4, 16})
      add({.wait = wait, .size = 1 << 10, .threads = threads, .connections = 800});
  }
  return cases;
}

}  // namespace

std::vector<Scenario> socket_scenarios() {
  return {
      {"pingpong", "64 B each way by blocking calls, poll and epoll, and with CPU scarce", ping_pong},
      {"stream", "One bulk stream, by write and by sendfile, and through a proxy", stream},
      {"sweep", "Each socket interface, by size, threads and connections", sweep},
  };
}

}  // namespace nearwire::bench
