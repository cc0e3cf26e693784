#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "agent/qemu/monitor.hpp"

namespace nearwire::agent::qemu {

// Where QEMU sends a VM, or gets it from. One of the two is set, or neither.
struct Transport {
  std::string uri;
  std::string file;
};

// The devices that Nearwire gives one QEMU (serial/slices.hpp). It plays the ivshmem server for each, over a
// socket pair, so a region's memory goes to nobody else. QEMU itself is the only record of them.
//
// Every call may wait for QEMU, and throws if it fails. Only the const ones may be made by several threads.
class Hardware {
 public:
  // The id of each pcie-root-port that is Nearwire's has this in it.
  static constexpr char kRootPortMark[] = "nearwire";

  // In QEMU's words.
  struct Status {
    std::string vm;
    std::string migration;  // the last one, in either direction
    std::string failure;    // of that

    [[nodiscard]] bool is_incoming() const { return vm == "inmigrate"; }
    [[nodiscard]] bool is_migrating() const;
    // It has a living VM, which is not on its way anywhere.
    [[nodiscard]] bool is_settled() const;
  };

  // Changes nothing. Throws if the VM lacks the port or the root ports.
  Hardware(const std::string& monitor, Monitor::Listener listener);
  // Plugs the device with the interrupts, or takes it over from an earlier agent.
  void equip();
  // For an earlier agent's channels. Each VM's own agent does the rest of the seal, when it next runs.
  void seal_rings() const;

  Monitor& monitor() { return monitor_; }
  // The id of the VM's serial::kPortName, and a stream to it. QEMU serves one at a time.
  [[nodiscard]] const std::string& port_id() const { return port_id_; }
  [[nodiscard]] base::Descriptor connect_to_port() const { return connect_to(port_path_); }
  // The slot and function of each device's root port.
  [[nodiscard]] const std::vector<uint32_t>& root_ports() const { return root_ports_; }
  // The eventfds that raise the interrupts of a region's slices.
  [[nodiscard]] std::span<const base::Descriptor> bells_of(uint32_t device) const;

  // The region's doorbell signals `peers_bells`.
  void plug_region(uint32_t device, int memory, std::span<const base::Descriptor> peers_bells);
  // False if the VM is paused, or slow to let go.
  bool unplug_region(uint32_t device);
  // While the VM runs, it waits for those that are being unplugged, so that the answer holds.
  std::set<uint32_t> regions();

  // QEMU tracks only its own VM's writes, so a copy of an open ring would lose bytes. Both can be repeated.
  void forbid_migration();
  void allow_migration();

  Status status();
  void send(const Transport& target);
  // QEMU stops a VM that it sends to another, and awaits this. At any other time it does nothing.
  void allow_last_step();
  void receive(const Transport& source);
  void cancel_sending();
  // Throws unless the VM has left this QEMU, or has yet to arrive.
  void quit_if_empty();

 private:
  // Their types, by id.
  std::map<std::string, std::string> devices();
  nlohmann::json property(const std::string& device, const char* name);
  // Empty if there is none.
  std::string describe_chardev(const std::string& id);
  bool remove_chardev(const std::string& id);
  void find_port(const std::string& id);
  void borrow_bells();
  void begin_transfer(const char* command, const Transport& transport, int flags);
  void plug(uint32_t device, int memory, std::span<const base::Descriptor> bells);
  [[nodiscard]] const char* migration_blocker() const;
  [[nodiscard]] bool is_libvirts() const { return port_id_.starts_with("ua-"); }
  bool is_migration_forbidden();

  Monitor monitor_;
  std::vector<uint32_t> root_ports_;
  std::vector<std::string> buses_;  // their ids
  std::vector<base::Descriptor> bells_;
  std::string port_id_;
  std::string port_path_;
  std::set<uint32_t> leaving_;  // the regions that are being unplugged
};

// All zero.
base::Descriptor make_device_memory(size_t bytes);

}  // namespace nearwire::agent::qemu
