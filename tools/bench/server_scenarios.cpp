// The scenarios that run stock servers.
#include <regex>

#include "base/error.hpp"
#include "base/files.hpp"
#include "bench/pair.hpp"
#include "bench/scenario.hpp"

namespace nearwire::bench {
namespace {

constexpr double kSeconds = 3;

constexpr const char* kNginxConfig = R"(daemon off;
worker_processes 4;
pid {0}/nginx.pid;
error_log stderr;
events {{ worker_connections 1024; }}
http {{
  access_log off;
  sendfile on;
  tcp_nopush on;
  keepalive_requests 1000000000;
  open_file_cache max=1000;
  server {{ listen {1} reuseport; root {0}; }}
}}
)";

// pgbench's own select-only script, with a check of its answer.
constexpr const char* kSelectOnly = R"(\set aid random(1, 100000)
SELECT abalance FROM pgbench_accounts WHERE aid = :aid \gset
\if :abalance != :aid * 7
\set wrong_answer 1 / 0
\endif
)";

using Serve = std::function<std::unique_ptr<Process>(const Rig& rig, uint64_t seed)>;
using Drive = std::function<Figures(const Rig& rig, uint64_t seed, Seconds time)>;

Case server_case(std::string name, const Settings& settings, const Serve& serve, const Drive& drive) {
  const Seconds time(settings.seconds.value_or(kSeconds));
  return {std::move(name), {}, {"tcp", "nearwire", "sockmap"}, [=](const Rig& rig, const Round& round) {
            const uint64_t seed = round.seed;
            const auto server = serve(rig, seed);
            return Rows{{"", drive(rig, seed, time)}};
          }};
}

Drive ask(const Words& options) {
  return [=](const Rig& rig, uint64_t seed, Seconds time) {
    return Asking(rig, asker(rig, seed, options), time).measure();
  };
}

// Times a stock client from its start to its end. `count` finds the number of requests in what it prints.
Figures run_client(const Rig& rig, const Words& command, Seconds time, const std::string& count) {
  Meter meter(rig);
  const std::string output = rig.start(kClientVm, command)->finish(time + kStartAndEnd);
  meter.stop();
  std::smatch found;
  if (!std::regex_search(output, found, std::regex(count)) || output.find(" errors: ") != std::string::npos) {
    base::fail("{} did not succeed:\n{}", command[0], output);
  }
  larkspur::Report report;
  report.requests = std::stoull(found[1]);
  return meter.figures(report);
}

std::unique_ptr<Process> redis(const Rig& rig, uint64_t /*seed*/) {
  return serve_redis(rig);
}

Figures redis_benchmark(const Rig& rig, uint64_t /*seed*/, Seconds time) {
  const std::string requests = fmt::format("{:.0f}", 100'000 * time.count());
  return run_client(rig,
                    {"redis-benchmark", "-h", kServerVm.ipv4(), "-p", std::to_string(kServerPort), "-t",
                     "get", "-n", requests},
                    time, R"((\d+) requests completed)");
}

std::unique_ptr<Process> memcached(const Rig& rig, uint64_t /*seed*/) {
  return rig.serve(kServerVm, kServerPort,
                   {"memcached", "-u", "nobody", "-l", kServerVm.ipv4(), "-p", std::to_string(kServerPort)});
}

Words web_options(const std::string& protocol) {
  return {"--protocol=" + protocol, "--size=1500", "--threads=4", "--connections=64", "--in-flight=16"};
}

std::unique_ptr<Process> nginx(const Rig& rig, uint64_t seed) {
  const std::string site = rig.folder() / "site";
  std::filesystem::create_directory(site);
  Process("asker", asker(rig, seed, web_options("http") + Words{"--write-site", site})).finish(kStartAndEnd);
  base::replace_file(site + "/nginx.conf", fmt::format(kNginxConfig, site, kServerPort));
  return rig.serve(kServerVm, kServerPort, {"/usr/sbin/nginx", "-e", "stderr", "-c", site + "/nginx.conf"});
}

Figures wrk(const Rig& rig, uint64_t /*seed*/, Seconds time) {
  const std::string url = fmt::format("http://{}:{}/0", kServerVm.ipv4(), kServerPort);
  return run_client(rig, {"wrk", "-t4", "-c64", fmt::format("-d{}s", std::ceil(time.count())), url}, time,
                    R"((\d+) requests in)");
}

Words to_postgres(const char* program) {
  return {program, "-h", kServerVm.ipv4(), "-p", std::to_string(kServerPort), "-U", "postgres", "postgres"};
}

std::unique_ptr<Process> postgres(const Rig& rig, uint64_t /*seed*/) {
  const auto as_owner = [](const char* program) {
    const std::filesystem::directory_iterator versions("/usr/lib/postgresql");
    return Words{"setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups",
                 versions->path() / "bin" / program};
  };
  const std::filesystem::path home = rig.folder() / "postgres";
  const std::string data = home / "data";
  remove_all(home);
  create_directory(home);
  permissions(home, std::filesystem::perms::all | std::filesystem::perms::sticky_bit);
  Process("initdb", as_owner("initdb") + Words{"--no-sync", "--auth=trust", "-D", data}).finish(kStartAndEnd);
  base::replace_file(data + "/pg_hba.conf", fmt::format("host all all {}/32 trust\n", kClientVm.ipv4()));
  auto server = rig.serve(
      kServerVm, kServerPort,
      as_owner("postgres") + Words{"-D", data, "-h", kServerVm.ipv4(), "-p", std::to_string(kServerPort),
                                   "-k", "", "-F", "--autovacuum=off"});
  for (const Words& command :
       {to_postgres("pgbench") + Words{"--initialize"},
        to_postgres("psql") + Words{"-c", "UPDATE pgbench_accounts SET abalance = aid * 7", "-c",
                                    "VACUUM FULL pgbench_accounts"}}) {
    rig.start(kClientVm, command)->finish(kStartAndEnd);
  }
  return server;
}

Figures pgbench(const Rig& rig, uint64_t seed, Seconds time) {
  const std::string script = rig.folder() / "select.sql";
  base::replace_file(script, kSelectOnly);
  const Words options{"--no-vacuum",
                      "--client=8",
                      "--jobs=4",
                      "--file=" + script,
                      fmt::format("--random-seed={}", seed),
                      fmt::format("--time={}", std::ceil(time.count()))};
  return run_client(rig, to_postgres("pgbench") + options, time, R"(actually processed: (\d+))");
}

}  // namespace

std::vector<Scenario> server_scenarios() {
  return {
      {"redis", "Redis GETs",
       [](const Settings& settings) {
         return Cases{server_case("Redis, checked", settings, redis, ask(redis_options())),
                      server_case("Redis with redis-benchmark", settings, redis, redis_benchmark)};
       }},
      {"memcached", "memcached gets",
       [](const Settings& settings) {
         const Words options{"--protocol=memcached", "--size=100", "--threads=4", "--connections=64",
                             "--in-flight=16"};
         return Cases{server_case("memcached, checked", settings, memcached, ask(options))};
       }},
      {"nginx", "nginx serving 1.5 KB files",
       [](const Settings& settings) {
         return Cases{server_case("nginx, checked", settings, nginx, ask(web_options("http"))),
                      server_case("nginx with wrk", settings, nginx, wrk)};
       }},
      {"pgbench", "PostgreSQL with pgbench's select-only load",
       [](const Settings& settings) {
         return Cases{server_case("pgbench, checked", settings, postgres, pgbench)};
       }},
      {"connect", "nginx with a new connection for each request",
       [](const Settings& settings) {
         return Cases{
             server_case("A connection per request", settings, nginx, ask(web_options("http-close")))};
       }},
  };
}

}  // namespace nearwire::bench
