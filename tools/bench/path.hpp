// A path is one of the things that a benchmark compares: a way to carry the connections between VMs of one
// host, and a way to place their programs on cores.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace nearwire::bench {

enum class Carrier { kTcp, kSockmap, kNearwire, kQueues };

struct Path {
  std::string name;
  Carrier carrier = Carrier::kTcp;
  // Whether the benchmark pins each VM to one core, its home, on as few cores as keep p99 no worse than
  // TCP's.
  bool homes = false;
  std::filesystem::path build{};           // the folder that holds bin/nearwire; empty for this program's own
  std::vector<std::string> settings{};     // KEY=VALUE, for each agent
  std::vector<std::string> environment{};  // NAME=VALUE, for each program in a VM
};

// Those that --paths may name, in the order in which they are shown.
const std::vector<Path>& known_paths();
const Path& known_path(const std::string& name);

// Another Nearwire, from "NAME=[BUILD][,KEY=VALUE]...". A key in capitals is an environment variable.
Path parse_variant(const std::string& text);

}  // namespace nearwire::bench
