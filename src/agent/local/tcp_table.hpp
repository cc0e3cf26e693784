// Wraps sockets::Diag and hides its header, whose <linux/tcp.h> clashes with Asio's <netinet/tcp.h>.
#pragma once

#include <cstdint>
#include <future>
#include <memory>
#include <optional>

#include "agent/processes/process.hpp"
#include "sockets/flow.hpp"

namespace nearwire::sockets {
class Diag;
}

namespace nearwire::agent {

// Construct it while the thread is in the namespace of interest.
class TcpTable {
 public:
  struct Socket {
    sockets::Flow flow;
    uint64_t cookie;
    bool established;
    uint32_t inode;  // 0 before accept and after the last close
    uint32_t uid;
    uint32_t interface = 0;
  };

  explicit TcpTable(uint64_t netns_cookie);

  // A socket as its holder describes it.
  struct Claimed {
    sockets::Flow flow;
    uint64_t cookie;
    uint32_t interface;
    std::shared_ptr<const Process> holder;
    int descriptor;
  };

  // It finds nothing while the kernel's lock is stuck (diag_lock.hpp).
  std::optional<Socket> find(const sockets::Flow& flow);
  // Meanwhile this one asks the socket itself, and finds nothing while one such call is stuck in this VM.
  std::optional<Socket> find(const Claimed& claimed);
  // Whether a socket that was established is so no longer. False while the kernel's lock is stuck.
  bool has_closed(const Socket& socket);

 private:
  // Sets `found` unless it returns false.
  bool look_up(const sockets::Flow& flow, uint64_t cookie, uint32_t interface, std::optional<Socket>& found);

  std::shared_ptr<sockets::Diag> diag_;
  uint64_t netns_cookie_;
  std::future<std::optional<Socket>> borrowing_;
};

}  // namespace nearwire::agent
