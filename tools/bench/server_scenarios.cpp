// The scenarios that run stock servers.
#include <regex>

#include "base/error.hpp"
#include "base/files.hpp"
#include "bench/neighbours.hpp"
#include "bench/programs.hpp"

namespace nearwire::bench {
namespace {

constexpr double kSeconds = 3;

// pgbench's own select-only script, with a check of its answer.
constexpr const char* kSelectOnly = R"(\set aid random(1, 100000)
SELECT abalance FROM pgbench_accounts WHERE aid = :aid \gset
\if :abalance != :aid * 7
\set wrong_answer 1 / 0
\endif
)";

// At its peak, and at the loads that --load gives or else at `percents`.
Cases checked(const Subject& subject, const Settings& settings, const std::vector<double>& percents = {}) {
  Cases cases{peak_case(subject, briefly(settings, kSeconds))};
  if (!chosen_shares(settings, percents).empty()) {
    cases.push_back(load_case(subject, briefly(settings, kSeconds), percents));
  }
  return cases;
}

// A stock client, which is timed from its start to its end.
struct StockClient {
  std::string name;
  std::function<Server(const Rig& rig, uint64_t seed)> serve;
  std::function<Words(const Rig& rig, uint64_t seed, double seconds)> command;
  std::string count;  // finds the number of requests in what it prints
};

Case stock_case(const StockClient& client, const Settings& settings) {
  const auto trial = [client, time = Seconds(settings.seconds.value_or(kSeconds))](const Rig& rig,
                                                                                   const Round& round) {
    const Server server = client.serve(rig, round.seed);
    const Words command = client.command(rig, round.seed, time.count());
    Meter meter(rig);
    const std::string output = rig.start(kClientVm, command)->finish(time + kStartAndEnd);
    meter.stop();
    std::smatch found;
    if (!std::regex_search(output, found, std::regex(client.count)) ||
        output.find(" errors: ") != std::string::npos) {
      base::fail("{} did not succeed:\n{}", command[0], output);
    }
    larkspur::Report report;
    report.requests = std::stoull(found[1]);
    return Rows{{"", meter.figures(report)}};
  };
  return {client.name, {}, {"tcp", "nearwire"}, trial};
}

Cases redis(const Settings& settings) {
  const auto command = [](const Rig&, uint64_t, double seconds) {
    return Words{"redis-benchmark",
                 "-h",
                 kServerVm.ipv4(),
                 "-p",
                 std::to_string(kServerPort),
                 "-t",
                 "get",
                 "-n",
                 fmt::format("{:.0f}", 100'000 * seconds)};
  };
  Cases cases = checked(redis_subject(), settings);
  cases.push_back(
      stock_case({"Redis with redis-benchmark", [](const Rig& rig, uint64_t) { return serve_redis(rig); },
                  command, R"((\d+) requests completed)"},
                 settings));
  return cases;
}

// At each load, Redis gets a quota with 30% of room over what it uses on TCP.
Cases quota(const Settings& settings) {
  constexpr double kRoom = 1.3;
  constexpr double kLeastQuota = 0.01;  // the kernel's
  const std::vector<double> shares = chosen_shares(settings, {5, 20, 40, 75});
  Subject subject = redis_subject();
  subject.name = "Redis under a quota that suits TCP";
  const auto steps = [=](Trial& trial) {
    const auto throttled = [&] { return trial.rig.groups().throttled_periods(kServerVm.name()); };
    Rows rows;
    for (const double share : shares) {
      const double cores = kRoom * trial.round.tcp.loaded.at(share).at("server_cores").get<double>();
      const Quota limit(trial.rig, kServerVm.name(), std::max(cores, kLeastQuota));
      trial.go_to(share);
      const int64_t before = throttled();
      Figures figures = trial.measure();
      figures["quota_cores"] = cores;
      figures["throttled_periods"] = throttled() - before;
      rows.emplace_back(load_label(share), figures);
    }
    return rows;
  };
  return {needing_tcp_loaded(relative_case(subject, briefly(settings, kSeconds), shares, steps))};
}

Cases memcached(const Settings& settings) {
  const auto start = [](const Rig& rig, uint64_t seed) {
    const Words command{
        "memcached", "-u", "nobody", "-l", kServerVm.ipv4(), "-p", std::to_string(kServerPort)};
    return asking(rig, seed, all_of(rig.serve(kServerVm, kServerPort, command)),
                  web_options("memcached", 100));
  };
  return checked({"memcached, checked", {}, start, kWebConcurrency}, settings);
}

Cases nginx(const Settings& settings) {
  const auto serve = [](const Rig& rig, uint64_t seed) {
    return serve_files_by_nginx(rig, kServerVm, write_site(rig, seed, web_options()));
  };
  const auto wrk = [](const Rig&, uint64_t, double seconds) {
    return Words{"wrk", "-t4", "-c64", fmt::format("-d{}s", std::ceil(seconds)),
                 fmt::format("http://{}:{}/0", kServerVm.ipv4(), kServerPort)};
  };
  Cases cases = checked(nginx_subject("nginx, checked", web_options()), settings);
  cases.push_back(stock_case({"nginx with wrk", serve, wrk, R"((\d+) requests in)"}, settings));
  return cases;
}

Words to_postgres(const char* program) {
  return {program, "-h", kServerVm.ipv4(), "-p", std::to_string(kServerPort), "-U", "postgres", "postgres"};
}

Cases pgbench(const Settings& settings) {
  const auto serve = [](const Rig& rig, uint64_t) {
    Server server = serve_postgres(rig);
    for (const Words& command :
         {to_postgres("pgbench") + Words{"--initialize"},
          to_postgres("psql") + Words{"-c", "UPDATE pgbench_accounts SET abalance = aid * 7", "-c",
                                      "VACUUM FULL pgbench_accounts"}}) {
      rig.start(kClientVm, command)->finish(kStartAndEnd);
    }
    return server;
  };
  const auto command = [](const Rig& rig, uint64_t seed, double seconds) {
    const std::string script = rig.folder() / "select.sql";
    base::replace_file(script, kSelectOnly);
    return to_postgres("pgbench") + Words{"--no-vacuum",
                                          "--client=8",
                                          "--jobs=4",
                                          "--file=" + script,
                                          fmt::format("--random-seed={}", seed),
                                          fmt::format("--transactions={:.0f}", 5000 * seconds)};
  };
  return {stock_case({"pgbench, checked", serve, command, R"(actually processed: (\d+))"}, settings)};
}

Cases go(const Settings& settings) {
  Cases cases;
  for (const Cases& each : {checked(go_subject("Go, length-prefixed RPC", "frames"), settings),
                            checked(go_subject("Go, net/rpc", "rpc"), settings),
                            checked(go_subject("Go, net/http", "http"), settings, {40})}) {
    cases.insert(cases.end(), each.begin(), each.end());
  }
  return cases;
}

Cases grpc(const Settings& settings) {
  return checked(go_subject("Go, unary gRPC", "grpc", "grpc.go"), settings, {40});
}

}  // namespace

std::vector<Scenario> server_scenarios() {
  return {
      {"redis", "Redis GETs", redis},
      {"quota", "Redis at steady rates, under a CPU quota that suits TCP", quota},
      {"memcached", "memcached gets", memcached},
      {"nginx", "nginx serving 1.5 KB files", nginx},
      {"pgbench", "PostgreSQL with pgbench's select-only load", pgbench},
      {"go", "Go clients and servers echoing 1 KiB on 64 connections", go},
      {"grpc", "Unary gRPC between Go programs, at peak and at 40%", grpc},
  };
}

}  // namespace nearwire::bench
