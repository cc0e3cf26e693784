// The scenarios that time socket calls, with the asker at both ends or with iperf3.
#include <fmt/format.h>

#include "bench/neighbours.hpp"
#include "bench/programs.hpp"

namespace nearwire::bench {
namespace {

Case echo_case(std::string name, const Echo& echo, const Settings& settings) {
  return peak_case(echo_subject(std::move(name), echo), settings);
}

Case with(Case made, const Words& references) {
  made.paths = made.paths + references;
  return made;
}

// While an object that `make_scarce` returns lives.
Case scarce_ping_pong(const std::string& how, const Settings& settings, const auto& make_scarce) {
  return plain_case(echo_subject("64 B ping-pong " + how, {}), settings, [=](Trial& trial) {
    const auto scarcity = make_scarce(trial.rig);
    pause_for(Seconds(settings.warmup));
    return Rows{{"", trial.measure()}};
  });
}

Cases ping_pong(const Settings& given) {
  const Settings settings = briefly(given, 1);
  Cases cases;
  for (const char* wait : {"block", "poll", "epoll"}) {
    const std::string name = fmt::format("64 B ping-pong by {}", wait);
    cases.push_back(with(echo_case(name, {.wait = wait}, settings), {"bare"}));
  }
  cases.push_back(scarce_ping_pong("beside a CPU hog on each core", settings,
                                   [](const Rig& rig) { return BatchJobs(rig); }));
  cases.push_back(scarce_ping_pong("under a quota of half a core", settings,
                                   [](const Rig& rig) { return Quota(rig, "", 0.5); }));
  cases.push_back(echo_case("64 B ping-pong on one core", {}, settings));
  cases.back().rig.cores = 1;
  return cases;
}

constexpr lab::Vm kProxyVm{2};

// With `proxy_options`, through HAProxy in a third VM.
Case iperf_case(std::string name, const Words& options, Seconds window,
                const std::optional<Words>& proxy_options = {}) {
  const auto trial = [=](const Rig& rig, const Round&) {
    const Words iperf{"iperf3", "--port", std::to_string(kServerPort), "--json"};
    const auto server = rig.serve(kServerVm, kServerPort, iperf + Words{"--server", "--one-off", "-4"});
    const auto proxy =
        proxy_options ? relay_by_haproxy(rig, kProxyVm, kServerVm, "tcp", {}, *proxy_options) : nullptr;
    Meter meter(rig);
    const Words client{"--client", (proxy ? kProxyVm : kServerVm).ipv4(), "--time",
                       fmt::format("{}", std::ceil(window.count()))};
    const std::string output = rig.start(kClientVm, iperf + client + options)->finish(window + kStartAndEnd);
    meter.stop();
    const nlohmann::json received = nlohmann::json::parse(output).at("end").at("sum_received");
    Figures figures{{"gb_per_second", received.at("bits_per_second").get<double>() / 8e9}};
    figures.update(meter.figures({}));
    figures["gb_per_cpu_second"] = figures["gb_per_second"].get<double>() / figures["cores"].get<double>();
    return Rows{{"", figures}};
  };
  return {std::move(name), proxy_options ? RigShape{.vms = 3} : RigShape{}, {"tcp", "nearwire"}, trial};
}

// iperf3 does not look at what it receives, so a checked stream stands beside each of its runs.
Cases stream(const Settings& given) {
  const Settings settings = briefly(given, 2);
  const Seconds window(*settings.seconds);
  Echo one_way{.wait = "block", .size = 4 << 20, .reply_size = 1};
  Cases cases{iperf_case("iperf3", {}, window), iperf_case("iperf3 with sendfile", {"--zerocopy"}, window),
              with(echo_case("checked stream", one_way, settings), {"bare"})};
  one_way.io = "sendfile";
  cases.push_back(echo_case("checked stream with sendfile", one_way, settings));
  cases.push_back(iperf_case("through HAProxy, splicing", {}, window, Words{}));
  cases.back().splices = true;
  cases.push_back(iperf_case("through HAProxy, copying", {}, window, Words{"-dS"}));
  return cases;
}

// One cell of a sweep, with only its main figures.
Case sweep_case(std::string name, const Echo& echo, const Settings& settings) {
  return plain_case(echo_subject(std::move(name), echo), settings, [](Trial& trial) {
    const Figures figures = trial.measure();
    Figures few;
    for (const char* key : {"requests_per_cpu_second", "requests_per_second", "p99_us", "stolen_cores",
                            "agent_cores", "ring_percent"}) {
      if (figures.contains(key)) few[key] = figures[key];
    }
    return Rows{{"", few}};
  });
}

Cases sweep(const Settings& settings) {
  Cases cases;
  const auto add = [&](const Echo& echo) {
    const std::string name = fmt::format("{} {} size={} threads={} connections={}", echo.io, echo.wait,
                                         echo.size, echo.threads, echo.connections);
    cases.push_back(sweep_case(name, echo, briefly(settings, 0.4)));
    cases.back().splices = echo.io == std::string_view("splice");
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

// Each dimension in turn, from a base of 1 KiB messages and 16 requests in flight on 64 connections.
Cases scales(const Settings& given) {
  const Settings settings = briefly(given, 1.5);
  const Echo base{.size = 1 << 10, .connections = 64, .in_flight = 16};
  Cases cases;
  const auto add = [&](const char* dimension, std::initializer_list<size_t> values, const auto& change) {
    for (const size_t value : values) {
      Echo echo = base;
      change(echo, value);
      cases.push_back(sweep_case(fmt::format("{}={}", dimension, value), echo, settings));
    }
  };
  add("processes", {1, 10, 100, 1000},
      [](Echo& echo, size_t count) { echo = {.size = echo.size, .connections = 4, .clients = count}; });
  add("threads", {1, 10, 100, 1000}, [](Echo& echo, size_t count) {
    echo = {.wait = "block", .size = echo.size, .threads = count, .connections = count};
  });
  add("connections", {10, 100, 1000, 10'000}, [](Echo& echo, size_t count) { echo.connections = count; });
  add("lifetime", {1, 10, 30, 100, 300, 1000}, [](Echo& echo, size_t most) { echo.lifetime = most; });
  // A thread sends a whole request before it reads, so with two large ones it could wait for itself.
  add("size", {1, 100, 10'000, 100'000, 1'000'000},
      [](Echo& echo, size_t size) { echo = {.size = size, .threads = 4, .connections = 4}; });
  for (const size_t cores : {1, 2, 4, 8}) {
    add("cores", {cores}, [](Echo& echo, size_t) { echo.threads = 4; });
    cases.back().rig.cores = cores;
  }
  return cases;
}

}  // namespace

std::vector<Scenario> socket_scenarios() {
  return {
      {"pingpong", "64 B each way by blocking calls, poll and epoll, and with CPU scarce", ping_pong},
      {"stream", "One bulk stream, by write and by sendfile, and through a proxy", stream},
      {"sweep", "Each socket interface, by size, threads and connections", sweep},
      {"scales", "Processes, threads, connections, their lifetime, message size and cores, each in turn",
       scales},
  };
}

}  // namespace nearwire::bench
