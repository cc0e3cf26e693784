// The scenarios with work that rings help little or not at all. Nearwire must cost nothing there.
#include <fmt/format.h>

#include "base/files.hpp"
#include "bench/programs.hpp"

namespace nearwire::bench {
namespace {

constexpr double kSeconds = 3;
constexpr lab::Vm kBehind{2};  // a proxy

Case against_tcp(const Subject& subject, const Settings& settings) {
  return peak_case(subject, briefly(settings, kSeconds));
}

// 16 clients at once, each with up to `lifetime` requests on a connection.
Echo short_calls(const char* answer, size_t lifetime) {
  return {
      .wait = "block", .size = 500, .threads = 16, .connections = 16, .lifetime = lifetime, .answer = answer};
}

Cases short_connections(const Settings& settings) {
  Cases cases;
  for (const auto& [answer, how] : {std::pair{"prefork", "preforks"},
                                    {"fork", "forks for each"},
                                    {"pass", "passes descriptors"},
                                    {"exec", "execs for each"}}) {
    const std::string name = fmt::format("Connections of 1 to 20 requests to a server that {}", how);
    cases.push_back(against_tcp(echo_subject(name, short_calls(answer, 20)), settings));
  }
  return cases;
}

Cases connect(const Settings& settings) {
  const Subject prefork =
      echo_subject("A connection per request to a prefork server", short_calls("prefork", 1));
  return {
      against_tcp(nginx_subject("A connection per request to nginx", web_options("http-close")), settings),
      against_tcp(prefork, settings)};
}

constexpr const char* kPhpPool = R"([global]
error_log = {0}/php.log
[www]
user = nobody
group = nogroup
listen = 0.0.0.0:{1}
pm = static
pm.max_children = 8
)";

constexpr const char* kPhpPages = R"(<?php
$page = file_get_contents(__DIR__ . $_SERVER['REQUEST_URI']);
header('Content-Length: ' . strlen($page));
echo $page;
)";

constexpr const char* kPythonPages = R"(def application(request, start):
    with open(request["PATH_INFO"][1:], "rb") as file:
        page = file.read()
    start("200 OK", [("Content-Length", str(len(page)))])
    return [page]
)";

Server serve_files_by_php(const Rig& rig, lab::Vm vm, const std::string& site) {
  base::replace_file(site + "/pages.php", kPhpPages);
  base::replace_file(site + "/pool.conf", fmt::format(kPhpPool, site, kServerPort));
  return rig.serve(vm, kServerPort, {"/usr/sbin/php-fpm8.2", "--nodaemonize", "-y", site + "/pool.conf"});
}

Server serve_files_by_gunicorn(const Rig& rig, lab::Vm vm, const std::string& site) {
  base::replace_file(site + "/pages.py", kPythonPages);
  return rig.serve(
      vm, kServerPort,
      {"gunicorn", "--workers=4", fmt::format("--bind=:{}", kServerPort), "--chdir", site, "pages"});
}

// Clients keep their connections to nginx, which by default makes one to its upstream for each request.
Cases upstreams(const Settings& settings) {
  const auto behind_nginx = [&](const char* name, auto serve_files, const std::string& passing) {
    const auto start = [=](const Rig& rig, uint64_t seed) {
      const std::string site = write_site(rig, seed, web_options());
      Processes servers = all_of(serve_files(rig, kBehind, site));
      servers.push_back(
          serve_nginx(rig, kServerVm,
                      fmt::format("server {{ listen {} reuseport; root {}; location / {{ {}{}:{}; }} }}",
                                  kServerPort, site, passing, kBehind.ipv4(), kServerPort)));
      // Rings to the client would hide what the upstream costs.
      auto client = rig.start(kClientVm, Words{"env", "-u", "LD_PRELOAD"} + asker(rig, seed, web_options()));
      return Workload(rig, std::move(servers), all_of(std::move(client)));
    };
    return against_tcp({fmt::format("{} behind nginx", name), {.vms = 3}, start, kWebConcurrency}, settings);
  };
  return {behind_nginx("Files", serve_files_by_nginx, "proxy_pass http://"),
          behind_nginx(
              "PHP-FPM", serve_files_by_php,
              "include /etc/nginx/fastcgi_params; fastcgi_param SCRIPT_FILENAME $document_root/pages.php; "
              "fastcgi_pass "),
          behind_nginx("gunicorn", serve_files_by_gunicorn, "proxy_pass http://")};
}

// Nearly every connection joins a different pair of processes, and each is used seldom, so they warm up
// slowly.
Cases prefork(Settings settings) {
  constexpr size_t kProcesses = 250;
  settings.warmup *= 3;
  Cases cases;
  for (const size_t connections : {12'000, 50'000}) {
    const Echo echo{.size = 2000,
                    .connections = connections / kProcesses,
                    .in_flight = 2,
                    .clients = kProcesses,
                    .vms = 5};
    const std::string name = fmt::format("250 clients and 250 prefork workers, {} connections", connections);
    cases.push_back(peak_case(echo_subject(name, echo), settings));
  }
  return cases;
}

// A server that computes for each request in a thread for each connection, as a database does.
Cases blocking(const Settings& settings) {
  Cases cases;
  for (const size_t threads : {1, 4, 8, 16, 64}) {
    const Echo echo{.wait = "block",
                    .size = 200,
                    .threads = threads,
                    .connections = threads,
                    .server_work_us = 40,
                    .client_work_us = 8};
    cases.push_back(
        against_tcp(echo_subject(fmt::format("Busy blocking connections: {}", threads), echo), settings));
  }
  return cases;
}

Cases sendfile(const Settings& settings) {
  const Echo one_file{.io = "sendfile", .wait = "block", .size = 16, .reply_size = size_t{64} << 20};
  return {against_tcp(echo_subject("sendfile of a 64 MiB file", one_file), settings),
          against_tcp(nginx_subject("nginx sending 1 MiB files", web_options("http", size_t{1} << 20)),
                      settings)};
}

Cases go_remote(const Settings& settings) {
  Cases cases;
  for (const char* protocol : {"frames", "http"}) {
    Subject subject = go_subject(fmt::format("Go between hosts, {}", protocol), protocol);
    subject.rig = {.hosts = 2, .vms = 1};
    cases.push_back(against_tcp(subject, settings));
  }
  return cases;
}

// The proxy makes a connection to its server for each of a client's, and offers it at once.
Cases eager(const Settings& settings) {
  const auto start = [=](const Rig& rig, uint64_t seed) {
    Processes servers = all_of(serve_files_by_nginx(rig, kBehind, write_site(rig, seed, web_options())));
    servers.push_back(relay_by_haproxy(rig, kServerVm, kBehind, "tcp", {"env", "NEARWIRE_EAGER=1"}));
    return asking(rig, seed, std::move(servers), web_options() + Words{"--lifetime=20"});
  };
  Case made = against_tcp({"A proxy with NEARWIRE_EAGER=1", {.vms = 3}, start, kWebConcurrency}, settings);
  made.splices = true;
  return {made};
}

}  // namespace

std::vector<Scenario> awkward_scenarios() {
  return {
      {"short", "Connections of 1 to 20 requests, to servers that prefork, fork, pass descriptors or exec",
       short_connections},
      {"connect", "A new connection for each request", connect},
      {"upstreams", "nginx, PHP-FPM and gunicorn behind nginx, with a connection for each request",
       upstreams},
      {"prefork", "250 client processes and 250 prefork workers, with 12,000 and 50,000 connections",
       prefork},
      {"blocking", "A server that computes, with 1 to 64 busy blocking connections", blocking},
      {"sendfile", "Large files by sendfile", sendfile},
      {"go-remote", "Go programs on two hosts", go_remote},
      {"eager", "A proxy with NEARWIRE_EAGER=1 and short connections", eager},
  };
}

}  // namespace nearwire::bench
