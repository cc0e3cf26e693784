#include "bench/programs.hpp"

#include <fmt/format.h>

#include "base/files.hpp"
#include "base/paths.hpp"

namespace nearwire::bench {
namespace {

constexpr Seconds kLongestBuild{300};

constexpr const char* kNginxConfig = R"(daemon off;
worker_processes 4;
pid {0}.pid;
error_log stderr;
events {{ worker_connections 1024; }}
http {{
  access_log off;
  sendfile on;
  tcp_nopush on;
  keepalive_requests 1000000000;
  open_file_cache max=1000;
  {1}
}}
)";

constexpr const char* kNginxRelay =
    R"(upstream next {{ server {0}:{1}; keepalive 64; keepalive_requests 1000000000; }}
  server {{
    listen {1} reuseport;
    location / {{ proxy_pass http://next; proxy_http_version 1.1; proxy_set_header Connection ""; }}
  }})";

constexpr const char* kHaproxyConfig = R"(listen relay
  mode {2}
  option splice-request
  timeout connect 60s
  timeout client 600s
  timeout server 600s
  bind :{0}
  server only {1}:{0}
)";

std::vector<lab::Vm> vms_from(int first, int count) {
  std::vector<lab::Vm> vms(count);
  for (lab::Vm& vm : vms) vm.number = first++;
  return vms;
}

Workload start_echo(const Rig& rig, uint64_t seed, const Echo& echo) {
  const std::string wait = rig.uses(Carrier::kQueues) ? "block" : echo.wait;
  const Words both{"--io=" + echo.io, "--wait=" + wait, fmt::format("--size={}", echo.size),
                   fmt::format("--reply-size={}", echo.reply_size > 0 ? echo.reply_size : echo.size),
                   fmt::format("--threads={}", echo.threads)};
  const std::string usual = wait == "block" ? "thread" : "loops";
  const bool has_workers = echo.answer == "prefork" || echo.answer == "pass";
  const Words serving{
      "--answer=" + (echo.answer.empty() ? usual : echo.answer),
      fmt::format("--processes={}", (has_workers ? echo.connections : 1) * echo.clients / echo.vms),
      fmt::format("--work-us={}", echo.server_work_us)};
  const Words calling{fmt::format("--connections={}", echo.connections),
                      fmt::format("--lifetime={}", echo.lifetime),
                      fmt::format("--work-us={}", echo.client_work_us)};

  const std::vector<lab::Vm> server_vms = vms_from(0, echo.vms);
  Processes servers;
  for (const lab::Vm vm : server_vms) {
    servers.push_back(rig.serve(vm, kServerPort, asker(rig, seed, both + serving, {vm})));
  }
  Processes clients;
  for (size_t client = 0; client < echo.clients; ++client) {
    const lab::Vm vm{echo.vms + static_cast<int>(client) % echo.vms};
    clients.push_back(rig.start(vm, asker(rig, seed, both + calling, server_vms)));
  }
  return {rig, std::move(servers), std::move(clients)};
}

}  // namespace

std::string endpoint(const std::string& address, int port) {
  return fmt::format("{}:{}", address, port);
}

Settings briefly(Settings settings, double seconds) {
  settings.seconds = settings.seconds.value_or(seconds);
  settings.warmup = std::min(settings.warmup, *settings.seconds / 3);
  return settings;
}

Words asker(const Rig& rig, uint64_t seed, const Words& options, const std::vector<lab::Vm>& servers) {
  Words command{base::installed_part("asker"), fmt::format("--port={}", kServerPort),
                fmt::format("--seed={}", seed)};
  for (const lab::Vm vm : servers) command.push_back("--address=" + vm.ipv4());
  if (rig.uses(Carrier::kQueues)) command.push_back("--memory=" + rig.queue_memory());
  if (rig.shape().cold) command.emplace_back("--cold");
  return command + options;
}

Workload asking(const Rig& rig, uint64_t seed, Processes servers, const Words& options) {
  return {rig, std::move(servers), all_of(rig.start(kClientVm, asker(rig, seed, options)))};
}

Subject echo_subject(std::string name, const Echo& echo) {
  return {std::move(name),
          {.vms = 2 * echo.vms},
          [=](const Rig& rig, uint64_t seed) { return start_echo(rig, seed, echo); },
          echo.clients * echo.threads * echo.in_flight};
}

Server serve_redis(const Rig& rig, lab::Vm vm) {
  return rig.serve(vm, kServerPort,
                   {"redis-server", "--port", std::to_string(kServerPort), "--bind", vm.ipv4(),
                    "--protected-mode", "no", "--save", "", "--dir", rig.folder()});
}

Subject redis_subject() {
  const auto start = [](const Rig& rig, uint64_t seed) {
    return asking(rig, seed, all_of(serve_redis(rig)),
                  {"--protocol=redis", "--size=100", "--connections=50"});
  };
  return {"Redis, checked", {}, start, 50};
}

Server serve_postgres(const Rig& rig, lab::Vm vm) {
  const std::filesystem::path programs =
      std::filesystem::directory_iterator("/usr/lib/postgresql")->path() / "bin";
  const Words as_owner{"setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"};
  const std::filesystem::path home = rig.folder() / "postgres";
  const std::string data = home / "data";
  remove_all(home);
  create_directory(home);
  permissions(home, std::filesystem::perms::all | std::filesystem::perms::sticky_bit);
  Process("initdb", as_owner + Words{programs / "initdb", "--no-sync", "--auth=trust", "-D", data})
      .finish(kStartAndEnd);
  base::replace_file(data + "/pg_hba.conf", "host all all samenet trust\n");
  const Words where{"-h", vm.ipv4(), "-p", std::to_string(kServerPort)};
  Server server = rig.serve(
      vm, kServerPort,
      as_owner + Words{programs / "postgres", "-D", data, "-k", "", "-F", "--autovacuum=off"} + where);
  // It listens a moment before it takes connections.
  const Words until_ready{"sh", "-c", R"(until "$@"; do sleep 0.05; done)", "sh", programs / "pg_isready"};
  rig.start(vm, until_ready + where)->finish(kStartAndEnd);
  return server;
}

Words web_options(const std::string& protocol, size_t size) {
  return {"--protocol=" + protocol, fmt::format("--size={}", size), "--threads=4",
          fmt::format("--connections={}", kWebConcurrency)};
}

std::string write_site(const Rig& rig, uint64_t seed, const Words& options) {
  std::string site = rig.folder() / "site";
  std::filesystem::create_directory(site);
  Process("asker", asker(rig, seed, options + Words{"--write-site", site})).finish(kStartAndEnd);
  return site;
}

Server serve_nginx(const Rig& rig, lab::Vm vm, const std::string& server) {
  const std::string config = rig.folder() / fmt::format("nginx{}.conf", vm.number);
  base::replace_file(config, fmt::format(kNginxConfig, config, server));
  return rig.serve(vm, kServerPort, {"/usr/sbin/nginx", "-e", "stderr", "-c", config});
}

Server serve_files_by_nginx(const Rig& rig, lab::Vm vm, const std::string& site) {
  return serve_nginx(rig, vm, fmt::format("server {{ listen {} reuseport; root {}; }}", kServerPort, site));
}

Subject nginx_subject(std::string name, const Words& options) {
  const auto start = [=](const Rig& rig, uint64_t seed) {
    return asking(rig, seed, all_of(serve_files_by_nginx(rig, kServerVm, write_site(rig, seed, options))),
                  options);
  };
  return {std::move(name), {}, start, kWebConcurrency};
}

Server relay_by_nginx(const Rig& rig, lab::Vm vm, lab::Vm next) {
  return serve_nginx(rig, vm, fmt::format(kNginxRelay, next.ipv4(), kServerPort));
}

Server relay_by_haproxy(const Rig& rig, lab::Vm vm, lab::Vm next, const std::string& mode,
                        const Words& before, const Words& after) {
  const std::string config = rig.folder() / "haproxy.cfg";
  base::replace_file(config, fmt::format(kHaproxyConfig, kServerPort, next.ipv4(), mode));
  return rig.serve(vm, kServerPort, before + Words{"/usr/sbin/haproxy", "-db", "-f", config} + after);
}

// Built here, by whichever Go is first in PATH, so that building Nearwire needs none. Debian's Go libraries
// are for building without modules.
Words gopher(const Rig& rig, const std::string& protocol, const std::string& server,
             const std::string& extra_file) {
  const std::string program = rig.folder() / ("gopher-" + protocol);
  if (!std::filesystem::exists(program)) {
    const std::filesystem::path sources = base::installed_part("go");
    Words build{
        "env",   "CGO_ENABLED=0",     "GO111MODULE=off",   "GOPATH=/usr/share/gocode", "go", "build", "-o",
        program, sources / "main.go", sources / "mesh.go", sources / "protocols.go"};
    if (!extra_file.empty()) build.push_back(sources / extra_file);
    Process("go", build).finish(kLongestBuild);
  }
  return {program, "--protocol=" + protocol, "--address=" + server};
}

Subject go_subject(std::string name, const std::string& protocol, const std::string& extra_file) {
  const auto start = [=](const Rig& rig, uint64_t seed) {
    const Words command = gopher(rig, protocol, endpoint(kServerVm.ipv4()), extra_file);
    Server server = rig.serve(kServerVm, kServerPort, command + Words{"--serve"});
    auto client = rig.start(kClientVm, command + Words{fmt::format("--seed={}", static_cast<int64_t>(seed))});
    return Workload(rig, all_of(std::move(server)), all_of(std::move(client)));
  };
  return {std::move(name), {}, start, 64};
}

}  // namespace nearwire::bench
