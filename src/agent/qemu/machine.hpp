#pragma once

#include "agent/common/barrier.hpp"
#include "agent/common/errands.hpp"
#include "agent/qemu/check_link.hpp"
#include "agent/qemu/hardware.hpp"
#include "agent/qemu/remote_local.hpp"
#include "control/protocol.hpp"

namespace nearwire::agent::qemu {

enum class Stage {
  kExpected,  // it arrives by itself as soon as QEMU has a VM that runs or is paused
  kHere,      // QEMU refuses to migrate it. Only now can it have open rings
  kDeparted,
  kSending,  // by this agent's order. If that fails, it is expected back
  kSent,
};
NLOHMANN_JSON_SERIALIZE_ENUM(Stage, {{Stage::kExpected, "expected"},
                                     {Stage::kHere, "here"},
                                     {Stage::kDeparted, "departed"},
                                     {Stage::kSending, "sending"},
                                     {Stage::kSent, "sent"}})

// What the next agent needs. It learns the rest from QEMU.
struct MachineRecord {
  control::VmSpec vm;   // with no namespace, and with QEMU's pid
  std::string monitor;  // the path of a QMP socket that is Nearwire's alone
  uint64_t boot = 0;    // serial::Booted, or 0 until the VM has said so
  Stage stage = Stage::kExpected;
  std::string failure{};  // of the last sending
  uint64_t started = 0;   // when QEMU did
  uint64_t run = 0;       // as in VmRecord
  bool libvirt = false;
  uint32_t restore = 0;  // stands for the file from which it was last restored, or is 0

  [[nodiscard]] fleet::Anchor process() const { return {vm.pid, started}; }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MachineRecord, vm, monitor, boot, stage, failure, started,
                                                run, libvirt, restore)

struct Operation;

// One QEMU.
struct Machine {
  Machine(asio::io_context& loop, fleet::CrashMonitor& fleet, MachineRecord stored)
      : record(std::move(stored)),
        errands(loop),
        events(loop),
        next_look(loop),
        next_call(loop),
        check(fleet, name(), record.vm.tenant) {}

  [[nodiscard]] const std::string& name() const { return record.vm.name; }

  MachineRecord record;
  Errands errands;                        // all that talks to its monitor, in order
  std::shared_ptr<Hardware> hardware;     // null until one of those has reached QEMU
  asio::posix::stream_descriptor events;  // the monitor's socket
  std::weak_ptr<Operation> last_operation;
  asio::steady_timer next_look;  // at QEMU's state
  asio::steady_timer next_call;  // to an agent that was unfit to talk to
  Clock::duration call_delay{};
  CheckLink check;
  VmId id{};
  std::chrono::seconds firewall_timeout{};  // serial::Firewall
  bool is_forgotten = false;

  // The rest are of its present stay, or of its last. A stay is one conversation with the VM's agent.
  uint32_t stay = 0;
  std::unique_ptr<RemoteLocal> local;  // null if its agent is not heard
  bool takes_regions = false;          // otherwise its devices must stay as they are
  std::set<uint32_t> regions;          // the devices that are plugged, or about to be
  std::set<uint32_t> retired;          // some of those, until the VM has drained them
};

}  // namespace nearwire::agent::qemu
