#pragma once

#include <chrono>
#include <mutex>
#include <span>
#include <string>

#include "sockets/flow.hpp"
#include "sockets/netlink.hpp"

namespace nearwire::sockets {

// Drops some flows' packets both ways, in the constructing thread's network namespace, except an Injector's.
//
// It is two nftables tables. One belongs to a netlink socket, so no reload of the VM's firewall removes it,
// and it goes with this process. The other lasts, for a successor's Guard with the same id, but only until a
// given time, in case there is no successor.
class Guard {
 public:
  using Time = std::chrono::system_clock::time_point;

  // The SO_MARK of a socket that may be in repair mode. Nothing that it sends gets out, to whatever address
  // its holders may connect it. Only a privileged holder can change the mark. This rule never lapses.
  static constexpr uint32_t kSilenced = 0x4e570001;

  // Has the kernel load the modules that a Guard needs, which can take longer than a guest waits for its
  // hand-back. It changes no firewall.
  static void load_modules();

  // The netlink sockets of one namespace's Guards that have been lifted, for its next ones. Closing one waits
  // tens of milliseconds for the kernel to free the tables, and holds up all that namespace's Guards
  // meanwhile.
  class Spares {
    friend Guard;
    std::mutex mutex_;
    std::vector<Netlink> sockets_;
  };

  // `spares` must outlive it. With none, it closes its own socket.
  Guard(int family, uint32_t id, Spares* spares = nullptr);
  Guard(const Guard&) = delete;
  Guard& operator=(const Guard&) = delete;
  ~Guard();

  // A packet that has just passed the hook may still reach its socket, but no answer to it gets out. With
  // `must_have_stood`, throws unless an earlier Guard's lasting table is still there.
  void raise(std::span<const Flow> flows, Time lapse, bool must_have_stood);

  // Also removes what an earlier Guard has left.
  void lift();

 private:
  static Netlink socket_from(Spares* spares);

  Spares* spares_;
  Netlink netlink_;
  uint16_t family_;
  std::string owned_;
  std::string lasting_;
  bool is_raised_ = false;
  bool was_lifted_ = false;
};

}  // namespace nearwire::sockets
