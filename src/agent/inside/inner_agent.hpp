#pragma once

#include "agent/inside/inner_check.hpp"
#include "agent/inside/saved_sockets.hpp"
#include "agent/inside/slice_table.hpp"
#include "agent/local/local.hpp"
#include "agent/serial/lines.hpp"

namespace nearwire::agent::inside {

// The agent in a VM that has a kernel of its own: a local part, whose broker is whichever host is at the
// other end of the serial port. It serves the network namespace that it is constructed in.
class InnerAgent {
 public:
  // `folder` is for what the next agent needs, and is in memory. Throws if the VM has no such port.
  InnerAgent(asio::io_context& loop, const std::filesystem::path& folder);

  // Sends every connection to TCP, and waits a moment for the work that is under way.
  void stop();

 private:
  void hear(std::string_view line);
  void act(const serial::Hello& message);
  void act(const serial::Restored& message) { saved_.note_restore(message.number); }
  void act(const serial::Plugged& message) { slices_.add(message); }
  void act(const serial::Retire& message) { slices_.retire(message.device); }
  void act(const serial::Assign& message) { slices_.assign(message); }
  void act(const serial::Sync& message);
  void act(const serial::List& message);
  void act(const serial::Ruled& message) { check_.hear(message); }
  void act(const fleet::RemoteNews& message) { check_.hear(message); }
  void act(const serial::Recall& message);
  void act(const serial::Wake& message);
  void act(const serial::Probe& message);
  void act(const serial::Widen& message);
  void act(const serial::BeginSeal& message);
  void act(const to_local::EndSeal& message);
  void act(const to_local::OpenDoor& message);
  void act(to_local::Examine& message);
  void act(to_local::Tell& message);
  KeptSlots keep(const serial::Slots& slots);
  [[nodiscard]] std::vector<SlotEnd> ends_of(const serial::Slots& slots) const;

  void pass_on(to_broker::Message message);
  // False if there is none.
  bool tell_host(const serial::ToHost& message);
  void lose_host();
  void say_that_host_is_lost();
  // With no host, nobody else can.
  void seal_channels(std::vector<DeviceChannel> channels);
  void count_now_and_then();

  base::Descriptor unread_port_;  // opened first, since only one agent at a time can have it
  Rota rota_;
  RunningTotals totals_;
  Figures counted_;  // what of `totals_` a host has been told
  std::shared_ptr<const Netns> netns_;
  LeaseSigner signer_;
  Local local_;
  SliceTable slices_;
  SavedSockets saved_;
  InnerCheck check_;
  Errands sealing_;
  std::shared_ptr<serial::Lines> port_;
  uint64_t nonce_ = 0;  // of the last host
  bool has_host_ = false;
  std::map<SessionId, pid_t> pids_;
  Clock::time_point next_look_at_firewall_;
  asio::steady_timer next_read_;
  asio::steady_timer next_count_;
};

// Runs one until SIGTERM or SIGINT.
[[noreturn]] void serve(const std::filesystem::path& folder);

}  // namespace nearwire::agent::inside
