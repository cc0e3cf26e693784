#include "agent/repair/hand_back.hpp"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <sys/stat.h>

#include <array>
#include <random>

#include "agent/repair/note.hpp"
#include "base/netns.hpp"
#include "protocol/wire/positions.hpp"
#include "sockets/diag.hpp"
#include "sockets/options.hpp"
#include "sockets/segment.hpp"

namespace nearwire::sockets {
namespace {

using Positions = Note::Positions;
using Stage = Note::Stage;
using wire::Phase;

// After this a guard with no agent stops dropping packets, so that the peer hears of the end.
constexpr std::chrono::seconds kTimeToTakeOver{110};

struct stat inode_of(int socket) {
  struct stat inode {};
  base::check(fstat(socket, &inode), "cannot examine the socket");
  return inode;
}

Positions positions_of(int socket) {
  const struct stat inode = inode_of(socket);
  // This ends: with no holder at work, the send queue empties and the receive queue fills.
  while (true) {
    const auto info = get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO);
    const Positions positions{wire::bytes_sent(info, query(socket, SIOCOUTQ), inode),
                              wire::bytes_taken(info, query(socket, SIOCINQ), inode)};
    const auto later = get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO);
    if (later.tcpi_bytes_acked == info.tcpi_bytes_acked &&
        later.tcpi_bytes_received == info.tcpi_bytes_received) {
      return positions;
    }
  }
}

void record_differences(int socket, const Positions& differences) {
  const struct stat inode = inode_of(socket);
  const std::array<timespec, 2> times{
      timespec{static_cast<time_t>(differences.taken), wire::hand_back_stamp(inode)},
      timespec{static_cast<time_t>(differences.sent), wire::rebased_tag(inode)}};
  base::check(futimens(socket, times.data()), "cannot record the socket's positions");
}

void rebase(int socket, const Positions& wanted) {
  record_differences(socket, {0, 0});
  const Positions counted = positions_of(socket);
  record_differences(socket, {wanted.sent - counted.sent, wanted.taken - counted.taken});
}

// One hand-back, inside the socket's network namespace. Whatever step it is killed at, another can go on from
// its note.
class Attempt {
 public:
  Attempt(Note& note, int socket, const std::function<void()>& done)
      : note_(note), socket_(socket), done_(done), guard_(family(), note.attempt) {}

  void begin(std::string_view bytes, const std::function<bool()>& is_wanted) {
    note_.save();
    stamp(Phase::kBusy);
    if (!is_wanted()) return conclude(Phase::kDropped);
    or_reset([&] {
      if (bytes.size() + query(socket_, SIOCINQ) > kLargestReceiveQueue)
        base::fail("a receive queue may hold {} bytes at most", kLargestReceiveQueue);
      // Before the guard: the kernel counts a packet that it drops as sent.
      note_.positions = positions_of(socket_);
      note_.positions.taken -= bytes.size();
      note_.settings = Settings::of(socket_);
      note_.image.received = bytes;
      reach(Stage::kBegun);
      raise_guard();
      finish();
    });
  }

  void take_over() {
    if (socket_ < 0 ||
        wire::hand_back_stamp(inode_of(socket_)) != wire::stamp_of(note_.attempt, Phase::kBusy))
      return clear_up();
    // Its guest may have died just then, and another holder have read the bytes.
    if (note_.stage == Stage::kAnnounced) return conclude(Phase::kDropped);
    or_reset([&] {
      note_.settings.restore(socket_);
      if (note_.stage != Stage::kRebuilt) raise_guard();
      if (Guard::Time::clock::now() > note_.lapse) base::fail("the socket was left for too long");
      finish();
    });
  }

 private:
  [[nodiscard]] const Flow& flow() const { return note_.image.flow; }
  [[nodiscard]] int family() const { return flow().local.address.family(); }

  void stamp(Phase phase) const {
    const timespec times[] = {{inode_of(socket_).st_atim.tv_sec, wire::stamp_of(note_.attempt, phase)},
                              {0, UTIME_OMIT}};
    base::check(futimens(socket_, times), "cannot stamp the socket");
  }

  void reach(Stage stage) {
    note_.stage = stage;
    note_.save();
  }

  void raise_guard() {
    guard_.raise(std::array{flow(), stand_in(flow())}, note_.lapse, note_.stage == Stage::kImaged);
  }

  void finish() {
    Image& image = note_.image;
    if (note_.stage == Stage::kBegun) {
      take_image(socket_, image, [&] { note_.save(); });
      reach(Stage::kImaged);
      if (take_error(socket_, image)) note_.save();
    }
    if (note_.stage == Stage::kImaged) {
      rebuild(socket_, image);
      rebase(socket_, note_.positions);
      image.received.clear();
      image.outgoing.clear();
      note_.settings = Settings::of(socket_);
      reach(Stage::kRebuilt);
    }
    guard_.lift();
    resume(socket_);
    conclude(Phase::kDone);
  }

  void conclude(Phase phase) {
    stamp(phase);
    unlink(note_.file.c_str());
    done_();
  }

  // The stamp comes first, so that no successor revives what the peer has heard the end of.
  void or_reset(const std::function<void()>& steps) {
    try {
      steps();
    } catch (const std::exception&) {
      stamp(Phase::kFailed);
      guard_.lift();
      abandon(socket_);
      challenge_peer();
      throw;
    }
  }

  // The socket has gone, or its holders have heard how the hand-back ended.
  void clear_up() {
    if (socket_ < 0 && (note_.stage == Stage::kBegun || note_.stage == Stage::kImaged)) {
      Diag diag;
      if (const auto unheld = diag.find(flow(), note_.cookie)) diag.destroy(*unheld);
    }
    guard_.lift();
    challenge_peer();
  }

  // A socket that was taken apart, or that ended behind the guard, has sent no reset.
  void challenge_peer() const { Injector(family()).challenge(flow()); }

  Note& note_;
  int socket_;
  const std::function<void()>& done_;
  Guard guard_;
};

// Unlike any that the socket's stamp has had, as good as surely.
uint32_t new_attempt() {
  std::random_device random;
  return std::uniform_int_distribution<uint32_t>(1, wire::kLastAttempt)(random);
}

// Removes the note's file at the end of the scope.
class Discarding {
 public:
  explicit Discarding(const Note& note) : note_(note) {}
  Discarding(const Discarding&) = delete;
  Discarding& operator=(const Discarding&) = delete;
  ~Discarding() { unlink(note_.file.c_str()); }

 private:
  const Note& note_;
};

}  // namespace

void hand_back(int socket, std::string_view bytes, int error, const Oversight& oversight) {
  const base::Descriptor netns(base::check(ioctl(socket, SIOCGSKNS), "cannot find the socket's namespace"));
  const base::NetnsVisit visit(netns.get());
  Note note;
  note.attempt = new_attempt();
  note.vm = get_option<uint64_t>(socket, SOL_SOCKET, SO_NETNS_COOKIE);
  note.cookie = get_option<uint64_t>(socket, SOL_SOCKET, SO_COOKIE);
  note.inode = inode_of(socket).st_ino;
  note.lapse = Guard::Time::clock::now() + kTimeToTakeOver;
  note.image.flow = flow_of(socket);
  note.image.given_error = error;
  if (!oversight.notes.empty()) note.place_in(oversight.notes);
  const Discarding discarding(note);
  Attempt(note, socket, oversight.done).begin(bytes, oversight.is_wanted);
}

void take_over(Note& note, int netns, int socket, const std::function<void()>& done) {
  const base::NetnsVisit visit(netns);
  const Discarding discarding(note);
  Attempt(note, socket, done).take_over();
}

}  // namespace nearwire::sockets
