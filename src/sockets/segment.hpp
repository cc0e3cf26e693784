// Made-up TCP segments. A socket of the sender's own namespace may keep the route by which one came. The
// route of an IPv6 packet that has a header of its sender's making would keep the address's link from being
// deleted, so the kernel makes those headers.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <map>

#include "base/descriptor.hpp"
#include "sockets/conntrack.hpp"
#include "sockets/flow.hpp"
#include "sockets/routes.hpp"

namespace nearwire::sockets {

struct Segment {
  static constexpr uint8_t kFin = 1;
  static constexpr uint8_t kSyn = 2;
  static constexpr uint8_t kReset = 4;
  static constexpr uint8_t kAck = 16;
  static constexpr uint8_t kUrgent = 32;

  uint8_t flags = 0;
  uint32_t sequence = 0;
  uint32_t acknowledged = 0;
  uint16_t window = 0;
  char urgent_byte = 0;     // the payload, with kUrgent; there is none without
  bool has_filler = false;  // a payload of one byte that means nothing
};

// The bytes of a segment that has no kUrgent of its own.
struct Payload {
  std::string_view bytes;
  size_t urgent_offset = std::string_view::npos;  // none is urgent if this is past the end
};

// What chooses the route of a socket's packets, besides its addresses.
struct Steering {
  uint32_t interface = 0;  // the one that it is bound to
  uint32_t mark = 0;
  uint32_t uid = 0;
  uint8_t service = 0;  // its IP_TOS, or its IPV6_TCLASS if its packets are IPv6

  bool operator==(const Steering&) const = default;
};

// Sends made-up TCP segments inside the network namespace that the constructing thread is in.
class Injector {
 public:
  // The packet mark of all that it sends.
  static constexpr uint32_t kMark = 0x4e570000;

  explicit Injector(int family);

  // Sends `segment` from `flow.local` to `flow.remote`.
  void send(const Flow& flow, const Segment& segment, Payload payload = {}) const;

  // Finds out whether `flow.remote`'s socket has lost its peer, and if so resets it. The socket answers a
  // stray SYN with an acknowledgement (RFC 5961), which a living peer ignores and any other kernel at that
  // address answers with a reset. So this is harmless to a healthy connection.
  void challenge(const Flow& flow) const { send(flow, {.flags = Segment::kSyn}); }

 private:
  base::Descriptor socket_;
};

// The bytes in each segment that refills a socket, except the last. Crash detection knows them by that.
inline constexpr uint32_t kLargestPayload = 60'000;

// As Injector::send, for a segment that a socket of the calling thread's namespace is to take as its peer's.
// `device` is the socket's SO_BINDTOIFINDEX.
void deliver_from_peer(const Flow& flow, const Segment& segment, int device, Payload payload = {});

// An Injector for each address family, made in the calling thread's network namespace when it is first
// needed.
class Injectors {
 public:
  // A segment that cannot be sent is as good as lost: the VM may be between two links.
  void try_to_send(const Flow& flow, const Segment& segment);

 private:
  std::map<int, Injector> by_family_;
};

// Sends keepalives in the name of sockets of the constructing thread's namespace. A living peer answers one,
// and a kernel that lacks the connection ends the socket with a reset.
//
// So does a living peer if the keepalive comes by another route than the socket's, and is translated
// differently. The agent's packet cannot follow a route that depends on ports or on a cgroup. So where routes
// fork, it acknowledges too little, and the socket ignores the reset that this draws. The socket is then
// prompted to send an acknowledgement of its own, whose reset counts.
class Proxies {
 public:
  // A keepalive that cannot be sent is as good as lost.
  void try_to_send(const Flow& flow, const Steering& steering, const Segment& keepalive);
  // A peer answers one keepalive in 500 ms, but any number that have a byte. This one's is so old that it
  // enters no stream. A strict firewall drops it, and a reset that it draws does not count.
  void try_to_plead(const Flow& flow, const Steering& steering, Segment keepalive);
  // Any other segment, whose source need not be an address of this namespace's.
  void try_to_send_unchanged(const Flow& flow, const Steering& steering, const Segment& segment);
  [[nodiscard]] bool has_prompted() const { return firewall_.has_value(); }

 private:
  void send(const Flow& flow, const Steering& steering, const Segment& segment);
  void prompt(const Flow& flow, uint32_t interface, const Segment& keepalive);

  std::optional<Routes> routes_;
  base::Descriptor netns_;
  std::optional<Conntrack> firewall_;
  base::Descriptor socket_;  // kept while the next segment's socket is steered alike
  std::pair<int, Steering> made_for_{AF_UNSPEC, {}};
};

}  // namespace nearwire::sockets
