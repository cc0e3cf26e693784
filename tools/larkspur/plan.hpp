// Who calls whom. Every process works out its own part from the same topology and seed.
//
// Each host runs four tiers: gateways (a tenth of its VMs), which make the requests, front ends (a fifth),
// middle services (three tenths) and stores. A service calls up to six services of the next tier, each
// through a pool of connections to its own host and a pool to one other host.
#pragma once

#include <cstddef>
#include <cstdint>
#include <istream>
#include <map>
#include <string>
#include <vector>

namespace nearwire::larkspur {

enum class Tier { kGateway, kFront, kMiddle, kStore };
constexpr size_t kMinVmsPerHost = 4;

struct Vm {
  std::string address;
  std::string port;
  size_t host;
  size_t position;  // among its host's VMs
};

struct Topology {
  std::vector<Vm> vms;
  std::vector<std::vector<size_t>> hosts;  // each host's VMs
  bool shared_ports = false;               // whether several processes of a VM listen
};

// One VM a line: "ADDRESS HOST [PORT]". HOST is any label; # starts a comment.
Topology read_topology(std::istream& lines);

// The sizes of messages.
enum class Mix {
  kSmall,    // 64 to 256 B, with a median of 128 B
  kTypical,  // log-normal, with a median of 800 B and a mean near 5 KB
  kHeavy,    // a median of 1.5 KB, and a tail that brings the mean to 15 KB
};
inline const std::map<std::string, Mix> kMixNames{
    {"small", Mix::kSmall}, {"typical", Mix::kTypical}, {"heavy", Mix::kHeavy}};

struct Shape {
  uint64_t seed = 1;
  size_t connections = 12'000;  // opened by the VMs of each host
  size_t services = 900;        // in all hosts; VMs beyond this many are replicas
  double local_share = 0.85;    // of calls and connections; 1 if there is one host
  Mix mix = Mix::kHeavy;
  double tail_share = 0.01;  // in the heavy mix: of requests past 200 KB and replies past 560 KB
  int64_t work_us = 0;       // of computing, for each call that a service answers
  size_t workers = 1;        // processes of each service. A gateway has one
  double lifetime = 0;       // mean seconds after which a caller replaces a connection; 0: never
  double shift = 0;          // seconds after which a caller's favourite service changes; 0: never
  int64_t timeout_ms = 0;    // after which a gateway makes a request again; 0: never
};

struct Edge {
  size_t vm;
  size_t connections;
};

struct Plan {
  Tier tier;
  size_t service;
  size_t gateway;   // this gateway's number on its host, if it is one
  size_t gateways;  // on this host
  double local_share;
  std::vector<Edge> local;  // most popular first
  std::vector<Edge> remote;
  size_t worker = 0;
};

Plan make_plan(const Topology& topology, const Shape& shape, size_t index);
// What falls to one of a VM's processes.
Plan workers_part(Plan plan, size_t worker, size_t workers);

}  // namespace nearwire::larkspur
