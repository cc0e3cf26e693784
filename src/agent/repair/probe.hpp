// Once the Guard is lifted, the peer is asked for an acknowledgement, which sets the send queue moving. A
// peer whose reset the Guard has dropped answers with another. Nothing else would ever repeat that reset, so
// the question is asked until it is answered, by this agent or its successor.
#pragma once

#include <filesystem>
#include <memory>

#include "agent/repair/image.hpp"
#include "base/jobs.hpp"
#include "sockets/diag.hpp"
#include "sockets/segment.hpp"

namespace nearwire::sockets {

// A keepalive that the socket knows nothing of. The kernel's own probe is sent only while both directions are
// open. It also counts as an announcement of the receive window, which the peer ignores in such a segment, so
// a peer that waits for room would never hear of it.
class Probe {
 public:
  // For a socket that has been rebuilt, and whose Guard still stands. It keeps no hold on the socket.
  // There is none if the socket waits for nothing from its peer. After a clean close that peer's kernel
  // forgets the connection, and would answer with a reset.
  static std::optional<Probe> of(int socket, const Image& image);
  // Nothing if the file is not one that `store` has written.
  static std::optional<Probe> read(const std::filesystem::path& file);

  // From inside the socket's namespace. True if the answer has come by the time that it returns.
  bool send_first(int socket);
  // Likewise. False if the socket has been closed or has heard from its peer, and then nothing is sent: the
  // probe's numbers may be stale, and the answer might meet no socket and draw a reset.
  bool send_unless_answered();

  // Leaves it in `folder` for a successor, if there is room. Returns the file's path.
  [[nodiscard]] std::filesystem::path store(const std::filesystem::path& folder) const;
  // The cookie of its network namespace.
  [[nodiscard]] uint64_t vm() const { return vm_; }

 private:
  using Clock = std::chrono::steady_clock;

  Probe() = default;
  void send();
  [[nodiscard]] bool is_answered(const tcp_info& info, Clock::time_point asked) const;

  Flow flow_;
  uint64_t vm_ = 0;
  uint64_t cookie_ = 0;
  Clock::time_point made_;
  uint32_t segments_heard_ = 0;
  bool has_prompted_ = false;  // the socket counts a prompt among the segments that it has heard
  Steering steering_;
  Segment segment_;
};

// Repeats the probe until it is answered, its socket is closed or its namespace is let go, and then removes
// `file`. `queue` has one thread, and no other jobs.
void keep_probing(const base::JobQueue& queue, const Probe& probe, const std::filesystem::path& file,
                  const std::weak_ptr<const base::Descriptor>& netns, uint64_t round = 1);

}  // namespace nearwire::sockets
