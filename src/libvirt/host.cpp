#include "libvirt/host.hpp"

#include <sstream>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/paths.hpp"
#include "libvirt/domain.hpp"

namespace nearwire::libvirt {

namespace fs = std::filesystem;

Words prepared_domains() {
  if (!fs::exists("/run/libvirt/libvirt-sock") && !fs::exists("/run/libvirt/virtqemud-sock")) return {};
  Words prepared;
  std::istringstream names(virsh({"list", "--all", "--name"}));
  for (std::string name; std::getline(names, name) && !name.empty();) {
    if (Domain::named(name, {"--inactive"}).is_prepared() || Domain::named(name).is_prepared())
      prepared.push_back(name);
  }
  return prepared;
}

std::string check_hook() {
  const fs::path hook = "/etc/libvirt/hooks/qemu.d/nearwire";
  if (access(hook.c_str(), X_OK) == 0) return hook;
  base::fail("libvirt lacks Nearwire's hook: run install -D {} {}; systemctl restart libvirtd",
             base::installed_part("libvirt-hook").native(), hook.native());
}

std::string check_confinement() {
  pugi::xml_document capabilities;
  capabilities.load_string(virsh({"capabilities"}).c_str());
  const pugi::xml_node model =
      capabilities.select_node("/capabilities/host/secmodel/model[. != 'none' and . != 'dac']").node();
  if (model.empty()) return "no security module confines QEMU";
  if (model.child_value() != std::string("apparmor"))
    base::fail("{} confines QEMU, and Nearwire has not been run under that", model.child_value());
  const fs::path rules = "/etc/apparmor.d/local/abstractions/libvirt-qemu";
  const std::string rule = fmt::format("{}/@{{profile_name}}.nearwire-* rw,", kSocketFolder);
  if (!exists(rules) || base::read_file(rules).find(rule) == std::string::npos)
    base::fail("AppArmor denies QEMU its sockets for Nearwire: run echo '{}' >>{}", rule, rules.native());
  return "AppArmor allows QEMU its sockets for Nearwire";
}

std::string check_domains(const Words& prepared, const std::set<std::string>& known) {
  Words faults;
  for (const std::string& name : prepared) {
    const Domain domain = Domain::named(name);
    if (!Domain::named(name, {"--inactive"}).taken_root_ports().empty())
      faults.push_back(fmt::format(
          "a device has taken a root port of Nearwire's: run nearwire libvirt prepare {} --apply", name));
    if (!domain.is_running() || known.contains(name)) continue;
    faults.push_back(
        domain.is_prepared()
            ? fmt::format("the agent lacks {0}: run nearwire libvirt add {0}", name)
            : fmt::format("{} was started before it was prepared: shut it down and start it", name));
  }
  if (!faults.empty()) base::fail("{}", fmt::join(faults, "; "));
  return fmt::format("{} prepared, and the agent has each that runs", prepared.size());
}

}  // namespace nearwire::libvirt
