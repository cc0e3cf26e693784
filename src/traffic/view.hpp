// Who talks to whom in a fleet. `nearwire traffic --json` prints it, and `--from` reads it back.
#pragma once

#include <filesystem>

#include "traffic/sample.hpp"

namespace nearwire::traffic {

// Codes of reasons for TCP (agent/reports/causes.hpp) that mean something here.
inline constexpr char kRemote[] = "remote";
inline constexpr char kShortConnections[] = "unseen";

struct Host {
  std::string name;
  double cores = 0;
  uint64_t memory_bytes = 0;
};

struct SilentHost {
  std::string name;
  std::string error;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SilentHost, name, error)

struct Vm {
  std::string name;
  size_t host = 0;
  std::string tenant;
  std::string service;
  Usage usage;
  bool is_measured = true;  // false if it came or went during the sample, or was too slow to be read
};

// One end of a flow: a VM, or else an address. Both are unknown for some short connections.
struct Party {
  static constexpr size_t kNoVm = SIZE_MAX;

  size_t vm = kNoVm;
  std::string address{};

  [[nodiscard]] bool is_vm() const { return vm != kNoVm; }
  auto operator<=>(const Party&) const = default;  // NOLINT(modernize-use-nullptr)
};

// What a client and a server send each other on one path.
struct Flow {
  Party client;
  Party server;
  uint16_t port = 0;
  std::string reason;  // as in Link
  Sent per_second;
  double connections_per_second = 0;
};

struct View {
  std::vector<Host> hosts;
  std::vector<SilentHost> silent_hosts;
  std::vector<Vm> vms;
  std::vector<Flow> flows;

  [[nodiscard]] bool is_local(const Flow& flow) const {
    return flow.client.is_vm() && flow.server.is_vm() && vms[flow.client.vm].host == vms[flow.server.vm].host;
  }
};

nlohmann::json json_of(const View& view);
// The fields that a flow between VMs shares with one between services.
nlohmann::json json_of(const Flow& flow, const std::string& client, const std::string& server);

// Throws an error that names the file, the entry and its fault.
View read_view(const std::filesystem::path& file);

}  // namespace nearwire::traffic
