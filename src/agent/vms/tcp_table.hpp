// Wraps sockets::Diag and hides its header, whose <linux/tcp.h> clashes with Asio's <netinet/tcp.h>.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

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
  };

  TcpTable();

  // These take no socket's lock. They find nothing while the kernel's own is stuck (diag_lock.hpp).
  std::optional<Socket> find(const sockets::Flow& flow);
  std::optional<Socket> find(const sockets::Flow& flow, uint64_t cookie, uint32_t interface);

 private:
  std::optional<Socket> look_up(const sockets::Flow& flow, uint64_t cookie, uint32_t interface);

  std::shared_ptr<sockets::Diag> diag_;
};

}  // namespace nearwire::agent
