// Lists and resets one VM's TCP sockets, and waits long for no lock.
//
// sock_diag is quick and tells most, but a program can stop it for any time: see sockets/detour.hpp. A call
// that comes to a standstill is left behind, and until it ends the table takes the detour.
#pragma once

#include <functional>
#include <future>
#include <memory>

#include "agent/fleet/check/sweep.hpp"

namespace nearwire::sockets {
class Diag;  // its <linux/tcp.h> clashes with the <netinet/tcp.h> that Asio includes
}

namespace nearwire::fleet {

// Those that a program or a listener holds, with a peer outside the VM.
std::vector<const ListedSocket*> held_among(const std::vector<ListedSocket>& sockets);

class SocketTable {
 public:
  // `netns` must outlive it.
  explicit SocketTable(int netns);

  // The sockets that are connected to `peers`, and perhaps others. With no peers, all of them. Each has its
  // remote address for its peer, and its silence is counted back from `began`.
  std::vector<ListedSocket> list(const std::set<Address>& peers, Time began);
  // Of all that have a peer. It takes no socket's lock.
  std::vector<sockets::Flow> flows();
  // Takes sockets of the last listing, and returns how many it has reset.
  size_t reset(const std::vector<const ListedSocket*>& sockets);

  // Those whose local end has answered a SYN and awaits the rest of the handshake. None if it cannot tell.
  std::set<sockets::Flow> half_open_among(std::set<sockets::Flow> flows);

  // True while a call to sock_diag stands still.
  [[nodiscard]] bool is_jammed() const;
  // Since the last listing began, some of the work has gone by the detour.
  [[nodiscard]] bool took_detour() const { return took_detour_; }

 private:
  size_t reset_in_turn(std::span<const ListedSocket* const> sockets);
  // Returns nothing if the call was left behind. It may then run on, so it must own what it uses.
  template <typename Result>
  std::optional<Result> try_diag(std::function<Result(sockets::Diag&)> call);

  const int netns_;
  std::shared_ptr<sockets::Diag> diag_;
  std::future<void> last_call_;
  bool took_detour_ = false;
};

}  // namespace nearwire::fleet
