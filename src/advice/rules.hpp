// What the operator demands of a placement: the file that `--rules` names. docs/traffic.md has its form.
#pragma once

#include <optional>

#include "traffic/view.hpp"

namespace nearwire::advice {

struct Rules {
  struct Host {
    double cores;
    double memory_bytes;
    double vms;
  };
  struct Vm {
    double cores;
    double memory_bytes;
    bool is_pinned;
    std::optional<uint32_t> most_on_host{};  // of its service's VMs
    std::optional<size_t> hosts{};           // in `lists`
  };

  // In the view's order.
  std::vector<Host> hosts;
  std::vector<Vm> vms;
  std::vector<std::vector<size_t>> lists;  // of hosts, sorted
  std::set<std::string> called_singly{};   // services whose callers cannot prefer a replica on their own host
  std::vector<std::string> unmatched{};    // a complaint for each pattern that matches nothing, with its line
};

// With no file, the rules are the defaults. The file may rename services in the view. Throws an error that
// names the line of a rule which is malformed.
Rules read_rules(const std::filesystem::path& file, traffic::View& view);

}  // namespace nearwire::advice
