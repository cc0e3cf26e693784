// Once the Guard is lifted, the peer is asked for an acknowledgement, which sets the send queue moving. A
// peer whose reset the Guard has dropped answers with another. Nothing else would ever repeat that reset, so
// the question is asked again if it or its answer is lost.
#pragma once

#include <memory>

#include "agent/repair/image.hpp"
#include "base/jobs.hpp"
#include "sockets/segment.hpp"

namespace nearwire::sockets {

// A keepalive that the socket knows nothing of. The kernel's own probe is sent only while both directions are
// open. It also counts as an announcement of the receive window, which the peer ignores in such a segment, so
// a peer that waits for room would never hear of it.
class Probe {
 public:
  // For a socket that has been rebuilt, and whose Guard still stands. It keeps no hold on the socket.
  Probe(int socket, const Image& image);

  // From inside the socket's namespace. False if the socket has gone or has heard from its peer, and then
  // nothing is sent: the probe's numbers may be stale, and the answer might meet no socket and draw a reset.
  bool send_unless_answered() const;  // NOLINT(modernize-use-nodiscard)
  void send() const;
  [[nodiscard]] bool is_answered(int socket) const;

 private:
  Flow flow_;
  uint64_t cookie_;
  uint32_t segments_heard_;
  Steering steering_;
  Segment segment_;
};

// Repeats the probe for two seconds, or until it is answered or its namespace is let go. `queue` has one
// thread, and no other jobs.
void keep_probing(const base::JobQueue& queue, const Probe& probe,
                  std::weak_ptr<const base::Descriptor> netns, int times = 3);

}  // namespace nearwire::sockets
