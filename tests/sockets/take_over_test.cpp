// A process that makes a hand-back is killed before each of its steps in turn, and another takes over.
#include <fcntl.h>
#include <linux/sockios.h>
#include <sys/mount.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <random>

#include "agent/repair/hand_back.hpp"
#include "agent/repair/hand_back_service.hpp"
#include "agent/repair/note.hpp"
#include "base/files.hpp"
#include "base/netns.hpp"
#include "connection.hpp"
#include "sockets/diag.hpp"
#include "sockets/segment.hpp"
#include "streams.hpp"

namespace nearwire::sockets {
namespace {

using wire::Phase;

// The calls that can change a socket, a guard, a stamp or a note.
bool is_step(const __ptrace_syscall_info& call) {
  constexpr long kSteps[] = {SYS_setsockopt, SYS_connect,   SYS_bind,   SYS_shutdown, SYS_sendto,
                             SYS_recvfrom,   SYS_utimensat, SYS_rename, SYS_unlink};
  if (call.op != PTRACE_SYSCALL_INFO_ENTRY) return false;
  const auto number = static_cast<long>(call.entry.nr);
  return std::ranges::count(kSteps, number) != 0 ||
         (number == SYS_getsockopt && call.entry.args[1] == SOL_SOCKET && call.entry.args[2] == SO_ERROR);
}

// Runs `work` in a child until `is_over` says so before one of its steps, and kills it there. False if the
// work ended first.
bool kill_when(const std::function<bool()>& is_over, const std::function<void()>& work) {
  const pid_t child = base::check(fork(), "cannot fork");
  if (child == 0) {
    ptrace(PTRACE_TRACEME, 0, nullptr, nullptr);
    (void)raise(SIGSTOP);
    work();
    _exit(0);
  }
  int status = 0;
  waitpid(child, &status, 0);
  ptrace(PTRACE_SETOPTIONS, child, nullptr, PTRACE_O_TRACESYSGOOD | PTRACE_O_EXITKILL);
  for (__ptrace_syscall_info call{}; !is_step(call) || !is_over();) {
    ptrace(PTRACE_SYSCALL, child, nullptr, nullptr);
    waitpid(child, &status, 0);
    if (!WIFSTOPPED(status) || WSTOPSIG(status) != (SIGTRAP | 0x80)) break;
    ptrace(PTRACE_GET_SYSCALL_INFO, child, sizeof call, &call);
  }
  if (!WIFSTOPPED(status)) return false;
  EXPECT_EQ(WSTOPSIG(status), SIGTRAP | 0x80);
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  return true;
}

bool kill_before_step(unsigned step, const std::function<void()>& work) {
  return kill_when([&] { return step-- == 0; }, work);
}

long stamp_on(int socket) {
  struct stat inode {};
  fstat(socket, &inode);
  return wire::hand_back_stamp(inode);
}

class TakeOver : public testing::Test {
 protected:
  // Brings a connection into some state, and returns what checks it once "a" has been handed back.
  using Scene = std::function<std::function<void()>(int& ours, int& peer)>;

  void SetUp() override {
    enter_fresh_namespace();
    create_directories(notes);
  }
  void TearDown() override { std::filesystem::remove_all(folder); }

  // The traced child, which is the slow part, ends before the kernel has freed its guard.
  void first_agent(int socket) const {
    hand_back(socket, "a", 0, {.notes = notes, .done = [] { _exit(0); }});
  }

  void take_over_each(int socket) const {
    for (const auto& file : files()) {
      Note note = NoteFile::read(file);
      NoteFile owner(file);
      take_over(note, owner, netns().get(), socket, {.done = [] { _exit(0); }});
    }
  }

  void last_agent(int socket) const {
    HandBackService service(folder);
    service.take_over_notes([](uint64_t) { return std::make_shared<base::Descriptor>(netns()); },
                            [=](int, uint64_t, uint64_t) { return base::Descriptor(dup(socket)); });
    service.await_idle(std::chrono::milliseconds(kPatienceMs));
  }

  [[nodiscard]] std::vector<std::filesystem::path> files() const {
    std::vector<std::filesystem::path> found;
    for (const auto& file : std::filesystem::directory_iterator(notes)) {
      if (NoteFile::vm_of(file) != 0) found.push_back(file);
    }
    return found;
  }

  void kill_at_stage(Note::Stage stage, int socket) const {
    const auto is_there = [&] { return !files().empty() && NoteFile::read(files()[0]).stage == stage; };
    ASSERT_TRUE(kill_when(is_there, [&] { first_agent(socket); }));
  }

  // The first successor is killed too, at a random step.
  void kill_at_every_step(const Scene& scene) const {
    std::random_device random;
    unsigned step = 0;
    for (bool killed = true; killed && !HasFailure(); ++step) {
      const unsigned later_step = random() % 128;
      const unsigned family = random() % std::size(kFamilies);
      const bool accepts = random() % 2 == 0;
      SCOPED_TRACE(fmt::format("steps {} and {}, family {}, accepts {}", step, later_step, family, accepts));
      Connection connection(kFamilies[family]);
      int& ours = accepts ? connection.server : connection.client;
      const auto check = scene(ours, accepts ? connection.client : connection.server);
      const long before = stamp_on(ours);
      killed = kill_before_step(step, [&] { first_agent(ours); });
      kill_before_step(later_step, [&] { take_over_each(ours); });
      last_agent(ours);
      if (stamp_on(ours) == before || wire::phase_of(stamp_on(ours)) == Phase::kDropped)
        hand_back(ours, "a");  // as the guest then asks again
      ASSERT_EQ(wire::phase_of(stamp_on(ours)), Phase::kDone);
      EXPECT_TRUE(std::filesystem::is_empty(notes));
      EXPECT_EQ(get_option(ours, IPPROTO_TCP, TCP_REPAIR), 0);
      EXPECT_EQ(get_option(ours, SOL_SOCKET, SO_MARK), 0);
      check();
    }
    EXPECT_GT(step, 40U);
  }

  static base::Descriptor netns() { return base::current_netns(); }

  std::filesystem::path folder = fmt::format("/dev/shm/nearwire-take-over-{}", getpid());
  std::filesystem::path notes = folder / "hand-backs";
};

TEST_F(TakeOver, KeepsBothQueuesThePositionsAndTheOptions) {
  kill_at_every_step([](int& ours, int& peer) {
    set_option(ours, SOL_SOCKET, SO_REUSEADDR, 1);
    set_option(ours, SOL_SOCKET, SO_SNDBUF, 100000);
    set_option(ours, IPPROTO_TCP, TCP_NOTSENT_LOWAT, 70000);
    const auto options = [&] {
      return std::array{get_option(ours, SOL_SOCKET, SO_REUSEADDR), get_option(ours, SOL_SOCKET, SO_SNDBUF),
                        get_option(ours, SOL_SOCKET, SO_BUF_LOCK), get_option(ours, SOL_SOCKET, SO_OOBINLINE),
                        get_option(ours, IPPROTO_TCP, TCP_NOTSENT_LOWAT)};
    };
    put(peer, "_bc");
    EXPECT_EQ(take(ours, 1), "_");
    return [&, options, before = options(), sent = fill(ours)] {
      EXPECT_EQ(options(), before);
      put(peer, "d");
      EXPECT_TRUE(take(peer, sent) == pattern(0, sent));
      EXPECT_EQ(take(ours, 4), "abcd");
      EXPECT_EQ(sent_and_taken(ours), (std::pair<uint64_t, uint64_t>{sent, 4}));
    };
  });
}

TEST_F(TakeOver, KeepsUrgentDataAndAFin) {
  kill_at_every_step([](int& ours, int& peer) {
    put(peer, "b!", MSG_OOB);
    put(peer, "c");
    shutdown(peer, SHUT_WR);
    EXPECT_TRUE(await(ours, POLLRDHUP));
    return [&] {
      char urgent = 0;
      EXPECT_EQ(recv(ours, &urgent, 1, MSG_OOB), 1);
      EXPECT_EQ(urgent, '!');
      EXPECT_EQ(take(ours, 4), "abc");
      EXPECT_EQ(ending(ours), 0);
      put(ours, "d");
      EXPECT_EQ(take(peer, 1), "d");
    };
  });
}

TEST_F(TakeOver, KeepsAPendingReset) {
  kill_at_every_step([](int& ours, int& peer) {
    put(peer, "b");
    reset(peer);
    EXPECT_TRUE(await(ours, 0));
    return [&] {
      EXPECT_EQ(take(ours, 2), "ab");
      EXPECT_EQ(ending(ours), -ECONNRESET);
    };
  });
}

TEST_F(TakeOver, ThePeersBytesWaitForTheSuccessor) {
  const Connection connection(kFamilies[0]);
  kill_at_stage(Note::Stage::kImaged, connection.server);
  put(connection.client, "b");
  EXPECT_EQ(query(connection.client, SIOCOUTQ), 1U);
  last_agent(connection.server);
  EXPECT_EQ(take(connection.server, 2), "ab");
}

TEST_F(TakeOver, ThePeerIsResetIfTheHolderHasDiedToo) {
  for (const auto stage : {Note::Stage::kBegun, Note::Stage::kImaged, Note::Stage::kRebuilt}) {
    Connection connection(kFamilies[0]);
    kill_at_stage(stage, connection.server);
    reset(connection.server);
    last_agent(-1);
    EXPECT_EQ(ending(connection.client), -ECONNRESET);
  }
}

TEST_F(TakeOver, ASuccessorThatComesTooLateResetsBothEnds) {
  const Connection connection(kFamilies[0]);
  kill_at_stage(Note::Stage::kImaged, connection.server);
  Note note = NoteFile::read(files().at(0));
  note.lapse = Guard::Time::clock::now();
  NoteFile file(files().at(0));
  file.save(note);
  last_agent(connection.server);
  EXPECT_EQ(wire::phase_of(stamp_on(connection.server)), Phase::kFailed);
  EXPECT_EQ(ending(connection.client), -ECONNRESET);
}

// The socket may have acknowledged bytes that the image lacks.
TEST_F(TakeOver, AGuardThatWasRemovedMeanwhileResetsBothEnds) {
  const Connection connection(kFamilies[0]);
  kill_at_stage(Note::Stage::kImaged, connection.server);
  Guard(AF_INET, NoteFile::read(files().at(0)).attempt).lift();
  last_agent(connection.server);
  EXPECT_EQ(wire::phase_of(stamp_on(connection.server)), Phase::kFailed);
  EXPECT_EQ(ending(connection.client), -ECONNRESET);
}

// The guard lets an Injector's segment through, as it does one that had passed its hook when it was raised.
TEST_F(TakeOver, AnOldSegmentThatLandsInTheRefillCostsNoConnection) {
  const Connection connection(kFamilies[0]);
  const int socket = connection.server;
  const Flow flow = flow_of(socket);
  put(connection.client, "b");
  bool has_landed = false;
  const auto intrude = [&] {
    if (has_landed || files().empty()) return false;
    const Note note = NoteFile::read(files()[0]);
    if (note.stage != Note::Stage::kImaged || query(socket, SIOCINQ) != 0 ||
        static_cast<State>(info_of(socket).tcpi_state) != State::kEstablished)
      return false;
    Injector(AF_INET).send(flow.reversed(), {.flags = Segment::kUrgent | Segment::kAck,
                                             .sequence = note.image.received_end - 2,
                                             .acknowledged = note.image.outgoing_start,
                                             .urgent_byte = 'x'});
    has_landed = info_of(socket).tcpi_bytes_received != 0;
    return false;
  };
  kill_when(intrude, [&] {
    try {
      first_agent(socket);
    } catch (const std::exception&) {
      _exit(1);
    }
  });
  ASSERT_TRUE(has_landed);
  ASSERT_EQ(wire::phase_of(stamp_on(socket)), Phase::kDone);
  put(connection.client, "c");
  EXPECT_EQ(take(socket, 3), "abc");
}

TEST_F(TakeOver, AGuardWithNoSuccessorLapses) {
  const Connection connection(kFamilies[0]);
  const auto lapse = Guard::Time::clock::now() + std::chrono::milliseconds(300);
  Guard(AF_INET, 1).raise(std::array{flow_of(connection.server)}, lapse, false);
  put(connection.client, "a");
  EXPECT_EQ(take(connection.server, 1), "a");
  EXPECT_GE(Guard::Time::clock::now(), lapse);
}

TEST_F(TakeOver, AFolderThatCannotHoldTheNoteCostsNoConnection) {
  ASSERT_EQ(unshare(CLONE_NEWNS), 0);
  ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
  const std::string bytes = pattern(0, 100000);
  // Room for no folder, for no file, for the first note alone, and for the second alone.
  for (const char* options : {"ro", "nr_inodes=2", "size=16k", "size=128k"}) {
    SCOPED_TRACE(options);
    ASSERT_EQ(mount("tmpfs", folder.c_str(), "tmpfs", 0, options), 0);
    const Connection connection(kFamilies[0]);
    EXPECT_NO_THROW(hand_back(connection.server, bytes, 0, {.notes = notes}));
    EXPECT_TRUE(!exists(notes) || is_empty(notes));
    EXPECT_EQ(umount(folder.c_str()), 0);
    ASSERT_EQ(wire::phase_of(stamp_on(connection.server)), Phase::kDone);
    put(connection.client, "b");
    EXPECT_TRUE(take(connection.server, bytes.size() + 1) == bytes + "b");
  }
}

// The file is what release 0.2.0 wrote for a socket with "a" handed back, "bc" queued and "out"
// unacknowledged.
TEST_F(TakeOver, ANoteOfTheLastReleaseOpensWhole) {
  const Note note = NoteFile::read(NEARWIRE_OLD_NOTE);
  EXPECT_EQ(note.stage, Note::Stage::kImaged);
  EXPECT_EQ(note.image.flow.local.text(), "127.0.0.1:7000");
  EXPECT_EQ(note.image.received, "abc");
  EXPECT_EQ(note.image.outgoing, "out");
  EXPECT_EQ(note.positions.sent, 3U);
  EXPECT_EQ(note.settings.values[3], 1) << "SO_REUSEADDR";
  EXPECT_FALSE(note.later_settings);
}

TEST_F(TakeOver, ANoteOfTheLastReleaseIsFinished) {
  for (const auto stage : {Note::Stage::kBegun, Note::Stage::kImaged, Note::Stage::kRebuilt}) {
    const Connection connection(kFamilies[0]);
    put(connection.client, "b");
    kill_at_stage(stage, connection.server);
    set_option(connection.server, SOL_SOCKET, SO_MARK, 0);  // which that release did not set
    const auto path = files().at(0);
    const Note note = NoteFile::read(path);
    remove(path);
    NoteFile old(notes / fmt::format("v2-{}-{}", note.vm, note.attempt));
    old.save(note);
    last_agent(connection.server);
    put(connection.client, "c");
    put(connection.server, "d");
    EXPECT_EQ(take(connection.server, 3), "abc");
    EXPECT_EQ(take(connection.client, 1), "d");
    EXPECT_TRUE(files().empty());
  }
}

// The first agent is killed with the socket in repair mode, which gives the holder all the time that it
// needs.
TEST_F(TakeOver, AHolderGainsNothingFromRepairMode) {
  const Connection connection(kFamilies[0]);
  const Connection victim(kFamilies[0]);
  const int socket = connection.client;
  const auto is_in_pieces = [&] {
    return get_option(socket, IPPROTO_TCP, TCP_REPAIR) != 0 &&
           static_cast<State>(info_of(socket).tcpi_state) == State::kClosed;
  };
  ASSERT_TRUE(kill_when(is_in_pieces, [&] { first_agent(socket); }));
  // It takes a port that is in use, connects from there with no handshake, and sends.
  const sockaddr_storage taken = name_of(victim.listener).name(AF_INET);
  const sockaddr_storage target = Endpoint{Address::parse("127.0.0.1"), 9999}.name(AF_INET);
  const base::Descriptor capture(::socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK, IPPROTO_TCP));
  ASSERT_EQ(bind(socket, reinterpret_cast<const sockaddr*>(&taken), sizeof taken), 0);
  ASSERT_EQ(connect(socket, reinterpret_cast<const sockaddr*>(&target), sizeof target), 0);
  const sockaddr nowhere{AF_UNSPEC, {}};
  set_option(socket, IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_OFF);  // a probe, in place of the agent's own
  std::array<char, 100> packet{};
  EXPECT_EQ(recv(capture.get(), packet.data(), packet.size(), 0), -1) << "a packet got out";
  set_option(socket, IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_ON);
  // Then it listens there, if this kernel lets it. A listener cannot leave repair mode.
  ASSERT_EQ(connect(socket, &nowhere, sizeof nowhere), 0);
  listen(socket, 1);
  last_agent(socket);
  EXPECT_EQ(wire::phase_of(stamp_on(socket)), Phase::kFailed);
  EXPECT_EQ(get_option(socket, IPPROTO_TCP, TCP_REPAIR), 0);
  EXPECT_EQ(get_option(socket, SOL_SOCKET, SO_ACCEPTCONN), 0);
  EXPECT_EQ(listen(socket, 1), -1);
  EXPECT_EQ(get_option(socket, SOL_SOCKET, SO_LOCK_FILTER), 1);
}

}  // namespace
}  // namespace nearwire::sockets
