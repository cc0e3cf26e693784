// How to start the benchmarks' clients and the stock servers. A server is listening when its function
// returns.
#pragma once

#include "bench/trial.hpp"

namespace nearwire::bench {

// Where a benchmark has one client and one server.
constexpr lab::Vm kServerVm{0};
constexpr lab::Vm kClientVm{1};
constexpr int kServerPort = 7401;    // of every server
constexpr Seconds kStartAndEnd{60};  // the most that a program may take beside its timed work

using Server = std::unique_ptr<Process>;

// As HOST:PORT.
std::string endpoint(const std::string& address, int port = kServerPort);

template <typename... Each>
Processes all_of(Each... each) {
  Processes all;
  (all.push_back(std::move(each)), ...);
  return all;
}

// The same settings for a workload that needs less time than Larkspur's 12,000 connections do.
Settings briefly(Settings settings, double seconds);

// The asker's command, for either end of connections to these VMs.
Words asker(const Rig& rig, uint64_t seed, const Words& options,
            const std::vector<lab::Vm>& servers = {kServerVm});
// The servers, and one asker in kClientVm that talks to kServerVm.
Workload asking(const Rig& rig, uint64_t seed, Processes servers, const Words& options);

// The asker at both ends. Its options explain the fields.
struct Echo {
  std::string io = "read";
  std::string wait = "epoll";
  size_t size = 64;
  size_t reply_size = 0;   // as the request
  size_t threads = 1;      // of each process
  size_t connections = 1;  // of each client
  size_t in_flight = 1;    // of each thread, at peak
  size_t lifetime = 0;
  std::string answer{};  // by default a thread for each blocking connection, or else event loops
  size_t clients = 1;    // processes, and as many in the servers
  int vms = 1;           // on each side
  int64_t server_work_us = 0;
  int64_t client_work_us = 0;
};
Subject echo_subject(std::string name, const Echo& echo);

Server serve_redis(const Rig& rig, lab::Vm vm = kServerVm);
// 50 connections that each get one 100-byte value at a time.
Subject redis_subject();

Server serve_postgres(const Rig& rig, lab::Vm vm = kServerVm);

// The asker's options for pages of `size` bytes, on 64 connections.
Words web_options(const std::string& protocol = "http", size_t size = 1500);
constexpr size_t kWebConcurrency = 64;
// Writes the pages that an asker with these options expects, and returns their folder.
std::string write_site(const Rig& rig, uint64_t seed, const Words& options);
// `server` goes into the `http` block of its configuration.
Server serve_nginx(const Rig& rig, lab::Vm vm, const std::string& server);
Server serve_files_by_nginx(const Rig& rig, lab::Vm vm, const std::string& site);
// That server, and an asker with these options.
Subject nginx_subject(std::string name, const Words& options);
Server relay_by_nginx(const Rig& rig, lab::Vm vm, lab::Vm next);
// `mode` is "tcp" or "http". `before` and `after` stand around HAProxy's command.
Server relay_by_haproxy(const Rig& rig, lab::Vm vm, lab::Vm next, const std::string& mode,
                        const Words& before = {}, const Words& after = {});

// The command of the Go program, built with `extra_file` if that is not empty, for a server at this endpoint.
Words gopher(const Rig& rig, const std::string& protocol, const std::string& server,
             const std::string& extra_file = "");
// 64 Go callers that echo 1 KiB.
Subject go_subject(std::string name, const std::string& protocol, const std::string& extra_file = "");

}  // namespace nearwire::bench
