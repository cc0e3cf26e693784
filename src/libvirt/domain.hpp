#pragma once

#include <pugixml.hpp>

#include "control/protocol.hpp"
#include "libvirt/programs.hpp"

namespace nearwire::libvirt {

// libvirt gives this folder to QEMU's user, so a domain starts even on a host without Nearwire.
inline constexpr char kSocketFolder[] = "/var/lib/libvirt/qemu";

// A domain's XML. All that Nearwire knows of the VM is in its metadata, and so travels with it.
class Domain {
 public:
  explicit Domain(const std::string& xml);
  // As it runs, or else as it is defined. `flags` are for `virsh dumpxml`.
  static Domain named(const std::string& name, Words flags = {});

  [[nodiscard]] std::string text() const;
  [[nodiscard]] std::string name() const { return root().child_value("name"); }
  [[nodiscard]] bool is_running() const { return root().attribute("id").as_int(-1) >= 0; }

  // It can be repeated. Throws if the domain cannot have Nearwire.
  void prepare(const control::VmSpec& vm, unsigned port_count);
  // The IOMMU stays, since the domain may have had it before.
  void undo_preparation();
  [[nodiscard]] bool is_prepared() const;
  // It was cloned from a prepared domain, and still has the monitor and the addresses of that one.
  [[nodiscard]] bool is_copy() const { return is_prepared() && !has_own_monitor(); }
  [[nodiscard]] control::VmSpec vm() const;
  // The path of one of its sockets.
  [[nodiscard]] std::string socket(const char* purpose) const;
  [[nodiscard]] std::string monitor() const { return socket("monitor"); }
  // Whether this run has come from a saved image, whose devices the hook has added.
  [[nodiscard]] bool was_restored() const { return text().find(socket("devices")) != std::string::npos; }
  // The ids of Nearwire's root ports, in the order of their addresses.
  [[nodiscard]] Words root_ports() const;
  // Those that libvirt has given to devices that were added to the definition.
  [[nodiscard]] Words taken_root_ports() const;

  // Tells libvirt what the agent has answered to `depart`. The devices stay as that says for as long as QEMU
  // may migrate.
  void store_departure(const nlohmann::json& departure) const;
  // Null if it has none.
  [[nodiscard]] nlohmann::json departure() const;
  // Those that a restore has added.
  void remove_device_options();
  // For QEMU's command line.
  void add_option(const char* option, const std::string& value);

 private:
  [[nodiscard]] pugi::xml_node root() const { return document_.child("domain"); }
  [[nodiscard]] pugi::xml_node metadata(const char* uri) const;
  void check_fitness() const;
  [[nodiscard]] bool has_own_monitor() const;
  void drop_leftovers();
  void add_root_port(unsigned number);
  void remove_root_port(const std::string& id);
  void remove(const std::string& xpath);
  void remove_options(const char* id);

  pugi::xml_document document_;
};

}  // namespace nearwire::libvirt
