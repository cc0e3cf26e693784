#include "agent/repair/hand_back.hpp"

#include <fcntl.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <sys/stat.h>

#include <array>
#include <random>

#include "agent/repair/note.hpp"
#include "agent/repair/probe.hpp"
#include "agent/repair/repair.hpp"
#include "base/log.hpp"
#include "base/netns.hpp"
#include "protocol/wire/positions.hpp"
#include "sockets/diag.hpp"
#include "sockets/options.hpp"
#include "sockets/segment.hpp"
#include "sockets/socket_maps.hpp"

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

// Has the socket's memory cgroup grant room for bytes that are to be put in, while a refusal still costs
// nothing. The kernel takes a page in any case, and a socket with no such cgroup needs none.
class Reservation {
 public:
  Reservation(int socket, size_t bytes) : socket_(socket) {
    constexpr size_t kPage = 4096;
    socklen_t size = sizeof programs_;
    if (bytes <= kPage || getsockopt(socket, SOL_SOCKET, SO_RESERVE_MEM, &programs_, &size) != 0) return;
    const auto wanted =
        static_cast<int>(std::min<size_t>(programs_ + bytes + bytes / 8 + 2 * kPage, INT32_MAX));
    is_made_ = setsockopt(socket, SOL_SOCKET, SO_RESERVE_MEM, &wanted, sizeof wanted) == 0;
    if (!is_made_ && errno == ENOMEM) base::fail_errno("the socket may have no memory for {} bytes", bytes);
  }
  ~Reservation() {
    if (is_made_) setsockopt(socket_, SOL_SOCKET, SO_RESERVE_MEM, &programs_, sizeof programs_);
  }
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;

 private:
  int socket_;
  int programs_ = 0;
  bool is_made_ = false;
};

// One hand-back, inside the socket's network namespace. Whatever step it is killed at, another can go on from
// its note.
class Attempt {
 public:
  Attempt(Note& note, NoteFile& file, int socket, const Oversight& oversight)
      : note_(note),
        file_(file),
        socket_(socket),
        oversight_(oversight),
        guard_(family(), note.attempt, oversight.spares) {}

  void begin(std::string_view bytes) {
    if (bytes.size() + query(socket_, SIOCINQ) > kLargestReceiveQueue)
      base::fail("a receive queue may hold {} bytes at most", kLargestReceiveQueue);
    check_rebuildable(socket_, flow(), note_.image.given_error != 0);
    if (!has_mark(socket_, wire::kLastResortMark)) require_way_out_of_maps(socket_, flow());
    reservation_.emplace(socket_, bytes.size());
    note_.settings = Settings::of(socket_);
    note_.later_settings = LaterSettings::of(socket_);
    reach(Stage::kAnnounced);
    stamp(Phase::kBusy);
    if (!oversight_.is_wanted()) return conclude(Phase::kDropped);
    try {
      // Before the guard: the kernel counts a packet that it drops as sent.
      note_.positions = positions_of(socket_);
      note_.positions.taken -= bytes.size();
      note_.image.received = bytes;
      reach(Stage::kBegun);
      raise_guard();
    } catch (const std::exception&) {
      stamp(Phase::kDropped);
      throw;
    }
    or_reset([&] { finish(); });
  }

  void take_over() {
    if (socket_ < 0 ||
        wire::hand_back_stamp(inode_of(socket_)) != wire::stamp_of(note_.attempt, Phase::kBusy))
      return clear_up();
    // Its guest may have died just then, and another holder have read the bytes.
    if (note_.stage == Stage::kAnnounced) return conclude(Phase::kDropped);
    if (!note_.later_settings) note_.later_settings = later_settings_in_old_note();
    or_reset([&] {
      note_.settings.restore(socket_);
      if (note_.stage != Stage::kRebuilt) raise_guard();
      if (Guard::Time::clock::now() > note_.lapse)
        base::fail("the socket was left for too long, or in a map");
      finish();
    });
  }

 private:
  [[nodiscard]] const Flow& flow() const { return note_.image.flow; }
  [[nodiscard]] int family() const { return flow().local.address.family(); }

  // That note's file has no room for them, so a successor that was killed may have left its mark.
  [[nodiscard]] LaterSettings later_settings_in_old_note() const {
    LaterSettings settings = LaterSettings::of(socket_);
    if (settings.mark == Guard::kSilenced) settings.mark = 0;
    return settings;
  }

  void stamp(Phase phase) const {
    const timespec times[] = {{inode_of(socket_).st_atim.tv_sec, wire::stamp_of(note_.attempt, phase)},
                              {0, UTIME_OMIT}};
    base::check(futimens(socket_, times), "cannot stamp the socket");
  }

  void reach(Stage stage) {
    note_.stage = stage;
    file_.save(note_);
  }

  void raise_guard() {
    guard_.raise(std::array{flow(), stand_in(flow())}, note_.lapse, note_.stage == Stage::kImaged);
  }

  // Only this process can learn whether a map has dropped bytes. So a successor must find the note lapsed.
  void leave_maps() {
    Note lapsed = note_;
    lapsed.lapse = {};
    file_.save(lapsed);
    leave_socket_maps(socket_);
    file_.save(note_);
  }

  void finish() {
    Image& image = note_.image;
    if (note_.stage != Stage::kRebuilt) set_option(socket_, SOL_SOCKET, SO_MARK, Guard::kSilenced);
    if (note_.stage == Stage::kBegun) {
      take_image(socket_, image, [&] { file_.save(note_); });
      reach(Stage::kImaged);
      if (take_error(socket_, image)) file_.save(note_);
    }
    if (note_.stage == Stage::kImaged) {
      rebuild(socket_, image, [&] { leave_maps(); });
      rebase(socket_, note_.positions);
      image.received.clear();
      image.outgoing.clear();
      note_.settings = Settings::of(socket_);
      reach(Stage::kRebuilt);
    }
    if (has_mark(socket_, wire::kAbandonedMark)) base::fail("the socket's holders have stopped waiting");
    note_.later_settings->restore(socket_);
    std::optional<Probe> probe = Probe::of(socket_, image);
    guard_.lift();
    if (probe && !probe->send_first(socket_)) oversight_.unanswered(*probe);
    conclude(Phase::kDone);
  }

  void conclude(Phase phase) {
    reservation_.reset();
    stamp(phase);
    file_.remove();
    oversight_.done();
  }

  // The socket sends nothing until it is out of repair mode. The stamp comes before the peer is told, so that
  // no successor revives what the peer has heard the end of.
  void or_reset(const std::function<void()>& steps) {
    try {
      steps();
    } catch (const std::exception&) {
      end_repair_mode(socket_, flow().local);
      note_.settings.restore(socket_);
      note_.later_settings->restore(socket_);
      // A map would go on giving its reader later bytes, ahead of the error.
      if (is_in_socket_map(socket_)) try_to_leave_socket_maps(socket_);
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
  void challenge_peer() const try {
    Injector(family()).challenge(flow());
  } catch (const std::system_error& error) {
    log::warning("peer_not_told", {{"error", error.what()}});  // it hears of the end when it next sends
  }

  Note& note_;
  NoteFile& file_;
  int socket_;
  const Oversight& oversight_;
  Guard guard_;
  std::optional<Reservation> reservation_;
};

// Unlike any that the socket's stamp has had, as good as surely.
uint32_t new_attempt() {
  std::random_device random;
  return std::uniform_int_distribution<uint32_t>(1, wire::kLastAttempt)(random);
}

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
  NoteFile file(oversight.notes.empty() ? "" : NoteFile::path_for(note, oversight.notes));
  Attempt(note, file, socket, oversight).begin(bytes);
}

void take_over(Note& note, NoteFile& file, int netns, int socket, const Oversight& oversight) {
  const base::NetnsVisit visit(netns);
  Attempt(note, file, socket, oversight).take_over();
}

bool has_mark(int socket, wire::MarkField field, int64_t number) {
  struct flock lock {
    F_WRLCK, SEEK_SET, field.start + number, 1, 0
  };
  base::check(fcntl(socket, F_GETLK, &lock), "cannot read the socket's marks");
  return lock.l_type != F_UNLCK;
}

}  // namespace nearwire::sockets
