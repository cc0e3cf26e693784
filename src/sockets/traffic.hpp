// How much TCP a network namespace sends, by the kernel's own counts. Nothing runs on the data path.
//
// Each open connection has counters of its own, and two readings tell what it sent in between. A connection
// that closes takes its counters with it, but the namespace also counts all that it sends. What that count
// has beyond the open connections' share is "unseen". It is an estimate, since the namespace counts whole IP
// packets and their headers have to be taken off. journal/counting-tcp.md has the exact method that cost too
// much.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <unordered_map>
#include <vector>

#include "base/descriptor.hpp"
#include "sockets/conntrack.hpp"
#include "sockets/flow.hpp"

namespace nearwire::sockets {

struct Amount {
  uint64_t bytes = 0;     // of payload, without retransmissions
  uint64_t segments = 0;  // that carried it

  Amount& operator+=(const Amount& more) {
    bytes += more.bytes;
    segments += more.segments;
    return *this;
  }
};

inline constexpr uint32_t kUsualSegmentBytes = 1448;

// The kernel counts segments, and a large message takes several. Its last one is half empty on average, so
// the room left in them tells how many messages there were.
double messages_in(const Amount& amount, uint32_t segment_bytes);

// CRIU rebuilds a socket, whose counters then start again.
inline uint64_t rise(uint64_t before, uint64_t now) {
  return now >= before ? now - before : now;
}

struct Translation {
  Flow outside;        // after the namespace's own firewall
  Flow as_peer_knows;  // after the host's too
};

// Follows connections through a namespace's firewall and the host's. Use it in the host's namespace.
class Translator {
 public:
  explicit Translator(int netns) : netns_(netns) {}

  Translation translate(const Flow& flow);

 private:
  int netns_;
  // The namespace's and the host's, where they track anything.
  std::optional<std::array<std::optional<Conntrack>, 2>> firewalls_;
};

struct Traffic {
  struct Connection {
    Flow flow;
    Flow translated;  // as its peer knows it, after the namespace's and the host's firewalls
    uint64_t cookie;
    bool established;
    uint32_t inode;              // 0 before accept and after the last close
    uint64_t sent;               // bytes, in its whole life
    uint64_t received;           // likewise
    Amount recent;               // sent since the last reading
    uint32_t interface = 0;      // the one that it is bound to, if any
    uint64_t segments = 0;       // that `sent` took
    uint32_t segment_bytes = 0;  // the most that one holds
    uint64_t received_segments = 0;
    bool is_stuck = false;  // the network has dropped its bytes, or their acknowledgements, time and again
    // Since it last sent or received a byte, or UINT32_MAX if some of its own have yet to be acknowledged.
    uint32_t quiet_ms = 0;
    Flow outside{};  // as in Translation
  };

  std::vector<Connection> connections;
  Amount unseen;        // sent since the last reading by connections that have closed
  uint64_t opened = 0;  // connections, since the last reading, if this one lists any
};

// Use it on one thread at a time, in the host's namespace. A reading takes each socket's lock, which the
// socket's owner can hold for any time.
class TrafficReader {
 public:
  // The connections that a reading lists.
  enum class Scope {
    kNone,  // It takes no lock. All that was sent counts as unseen, until a reading has listed the
            // connections
    kSenders,
    kAll,
  };

  // The namespace's counts.
  struct Counts {
    int64_t payload_bytes = 0;  // of TCP and UDP together
    int64_t tcp_segments = 0;   // with new data or a FIN
    int64_t udp_datagrams = 0;
    int64_t opened = 0;  // TCP connections
  };

  // The reader does not use `netns` after this call, so the caller may close it.
  explicit TrafficReader(int netns);

  // The first reading has nothing recent, and nothing unseen unless it resumes.
  Traffic read(Scope scope);

  // How far the readings have got, after at least one, for another reader to resume from.
  [[nodiscard]] Counts progress() const;
  void resume(const Counts& progress) { counts_ = progress; }

 private:
  struct Known {
    Amount sent;
    uint64_t resent_bytes = 0;
    std::optional<Translation> translated;
  };

  Counts read_counts();
  Amount estimate_unseen(const Counts& now, const Amount& seen);
  void translate(std::vector<Traffic::Connection>& connections);

  base::Descriptor netns_;
  std::optional<Counts> counts_;  // at the last reading
  // The connections are read a moment after the counts, and may be ahead of them by this much.
  int64_t bytes_ahead_ = 0;
  int64_t segments_ahead_ = 0;
  int64_t forwarded_ = 0;                      // packets
  uint64_t newly_forwarded_ = 0;               // since the last reading
  std::unordered_map<uint64_t, Known> known_;  // by cookie
  bool knows_connections_ = false;             // `known_` is as new as `counts_`
};

}  // namespace nearwire::sockets
