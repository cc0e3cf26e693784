// Domains of this host's libvirt, qemu:///system. The agent talks to their QEMUs as to any other, and never
// to libvirt. See journal/libvirt.md.
#pragma once

#include <chrono>
#include <functional>
#include <optional>

#include "control/protocol.hpp"
#include "libvirt/programs.hpp"

namespace nearwire::libvirt {

// This host's, as control::Client::call.
using Agent = std::function<nlohmann::json(const std::string& command, const nlohmann::json& arguments)>;

struct Preparation {
  Words addresses;                    // if there are none, it keeps its own
  std::optional<std::string> tenant;  // likewise
  std::optional<unsigned> peers;
  bool undoes = false;
  bool applies = false;
};

// Returns the changes to the domain's definition.
std::string prepare(const std::string& name, const Preparation& wanted);

void add(const std::string& name, const Agent& agent);

// From then on libvirt may migrate or save the domain. Its partners wait for so long.
void depart(const std::string& name, const Agent& agent, std::chrono::seconds within);

// Departs, and runs `virsh VERB --domain NAME WORDS...`. If the domain is still here after that, so are its
// rings.
void move(const std::string& name, const Agent& agent, std::chrono::seconds within, const std::string& verb,
          const Words& words);

// libvirt's hook for QEMU. Returns the XML that libvirt should use instead, or nothing.
std::string hook(const std::string& operation, const std::string& xml, const Agent& agent);

}  // namespace nearwire::libvirt
