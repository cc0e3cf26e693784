// Which end a survivor is told of, whichever call asks and whatever is under way, and what is left if it
// dials again.
#include <sys/uio.h>

#include "harness/ring_counts.hpp"
#include "harness/suite.hpp"

namespace nearwire::differential {
namespace {

// A server in a child process, which this process has dialled.
class Server {
 public:
  // `last` runs once the connection is warm, and the server then reads no more.
  explicit Server(
      const std::function<void(int)>& last = [](int) {}, int socket_flags = 0)
      : child_(in_child([&] { serve(last); })), client(new_socket(socket_flags)) {
    connect_to(client, listener);
    EXPECT_EQ(mask(client, kOut, -1), kOut);
    set_nonblocking(client, false);
  }

  void warm() const {
    warm_up_with_echo(client);
    stop_reading();
  }
  void stop_reading() const {
    must(write(client, ".", 1), "write");
    must(read(gate_.a, scratch, 1), "read");
  }
  void exit() const {
    must(write(gate_.a, "x", 1), "write");
    EXPECT_EQ(exit_status(child_), 0);
  }
  void kill() const {
    ::kill(child_, SIGKILL);
    exit_status(child_);
  }
  void die_on_unread_bytes() const {
    warm();
    // The server's backlog may have taken the whole pool, and no write waits for the agent to grow it.
    EXPECT_TRUE(eventually(every_pool_has_room));
    EXPECT_SENDS(write(client, "unread", 6), 6);
    kill();
  }

  const int listener = new_listener();

 private:
  void serve(const std::function<void(int)>& last) const {
    const int own = must(accept(listener, nullptr, nullptr), "accept");
    while (read(own, scratch, 1) == 1 && scratch[0] != '.') {
      if (scratch[0] != '-') must(write(own, scratch, 1), "write");
    }
    last(own);
    must(write(gate_.b, "x", 1), "write");
    must(read(gate_.b, scratch, 1), "read");
  }

  const Pair gate_ = unix_pair();
  const pid_t child_;

 public:
  const int client;
};

int peer_name(int socket) {
  socklen_t size = sizeof scratch;
  return getpeername(socket, reinterpret_cast<sockaddr*>(scratch), &size);
}

int state_of(int socket) {
  return option(socket, TCP_INFO, IPPROTO_TCP) & 0xff;
}

HEAVY_CASE(Ending, ReachesAReadThatBeganBeforeTheRings) {
  char byte = 0;
  iovec segment{&byte, 1};
  msghdr message{nullptr, 0, &segment, 1, nullptr, 0, 0};
  const std::function<long(int)> reads[] = {
      [&](int socket) { return read(socket, &byte, 1); },
      [&](int socket) { return recvmsg(socket, &message, 0); },
      [&](int socket) { return read(dup(socket), &byte, 1); },
  };
  for (const auto& wait : reads) {
    const Server server;
    // A socket's first read takes the slow path, and the later ones as a rule do not.
    must(write(server.client, "x", 1), "write");
    must(read(server.client, scratch, 1), "read");
    const auto upload = [&] {
      for (int count = 0; count < 100; ++count, usleep(300)) must(write(server.client, "-", 1), "write");
      server.stop_reading();
      must(write(server.client, "unread", 6), "write");
      server.kill();
    };
    EXPECT_GIVES(meanwhile([&] { return wait(server.client); }, upload), -ECONNRESET);
  }
}

HEAVY_CASE(Ending, BehindABacklogIsAResetAtOnce) {
  for (const bool shuts_down : {false, true}) {
    const Server server([&](int own) {
      fill(own);
      if (shuts_down) shutdown(own, SHUT_WR);
    });
    server.warm();
    must(write(server.client, "unread", 6), "write");
    server.kill();
    EXPECT_TRUE(eventually([&] { return mask(server.client, kRdHup) == (kRdHup | kHup | kErr); }));
    EXPECT_GIVES(peer_name(server.client), -ENOTCONN);
    Outcome end{};
    const std::string arrived = take_rest(server.client, &end);
    EXPECT_EQ(end, Outcome{-ECONNRESET});
    EXPECT_TRUE(!arrived.empty() && same_bytes(arrived, pattern(arrived.size())));
  }
}

// The dead socket's next probe of the window finds room, and brings more of the backlog.
HUGE_CASE(Ending, BehindABacklogIsReportedOnce) {
  for (const bool reads : {true, false}) {
    const Server server([](int own) { fill(own); });
    server.die_on_unread_bytes();
    EXPECT_TRUE(eventually([&] { return (mask(server.client) & kErr) != 0; }));
    EXPECT_GIVES(send(server.client, "x", 1, MSG_NOSIGNAL), -ECONNRESET);
    Outcome end{};
    take_rest(server.client, &end);
    EXPECT_EQ(end, Outcome{0});
    sleep(2);
    if (reads) EXPECT_GIVES(read(server.client, scratch, 1), 0);
    EXPECT_GIVES(send(server.client, "x", 1, MSG_NOSIGNAL), -EPIPE);
  }
}

CASE(Ending, ByExitIsCleanThoughAWriteFollows) {
  const Server server([](int own) { must(write(own, "answer", 6), "write"); });
  server.warm();
  server.exit();
  EXPECT_GIVES(write(server.client, "quit", 4), 4);
  EXPECT_TAKES(server.client, "answer");
  EXPECT_GIVES(read(server.client, scratch, 1), 0);
}

CASE(Ending, ShowsInEveryCheckOfTheConnection) {
  const std::function<bool(int)> checks[] = {
      [](int socket) { return outcome_of(peer_name(socket)) == Outcome{-ENOTCONN}; },
      [](int socket) { return state_of(socket) == TCP_CLOSE; },
      [](int socket) { return option(socket, SO_ERROR) == ECONNRESET; },
      [](int socket) { return outcome_of(shutdown(socket, SHUT_WR)) == Outcome{-ENOTCONN}; },
  };
  for (const auto& shows_reset : checks) {
    const Server server;
    server.die_on_unread_bytes();
    EXPECT_TRUE(shows_reset(server.client)) << "check " << &shows_reset - checks;
  }
}

CASE(Ending, OfAHalfClosedReaderBreaksThePipeForAChildForkedEarlier) {
  const Server server([](int own) { shutdown(own, SHUT_WR); });
  server.warm();
  must(write(server.client, "unread", 6), "write");
  const Pair gate = unix_pair();
  const pid_t child = in_child([&] {
    must(read(gate.b, scratch, 1), "read");
    EXPECT_GIVES(send(server.client, "x", 1, MSG_NOSIGNAL), -EPIPE);
  });
  server.kill();
  must(write(gate.a, "x", 1), "write");
  EXPECT_EQ(exit_status(child), 0);
}

// The kernel can drop a byte that meets a dead socket just as the delayed ACK of its FIN does.
CASE(Ending, OfAHalfClosedReaderFailsTheSecondWrite) {
  const Server server([](int own) {
    shutdown(own, SHUT_WR);
    eventually([&] { return state_of(own) == TCP_FIN_WAIT2; });
  });
  server.warm();
  server.kill();
  EXPECT_GIVES(send(server.client, "x", 1, MSG_NOSIGNAL), 1);
  EXPECT_GIVES(send(server.client, "x", 1, MSG_NOSIGNAL), -EPIPE);
}

// The fork makes the write go in steps. The option sends the server's bytes over TCP, where its death leaves
// them to any holder.
HEAVY_CASE(Ending, InALongWriteLeavesTheErrorToAChildForkedEarlier) {
  const Server server([](int own) {
    must(write(own, "unread", 6), "write");
    set_option(own, SO_LINGER, linger{});
  });
  server.warm();
  const Pair gate = unix_pair();
  const pid_t child = in_child([&] {
    must(read(gate.b, scratch, 1), "read");
    EXPECT_TAKES(server.client, "unread");
    EXPECT_GIVES(read(server.client, scratch, 1), -ECONNRESET);
  });
  const std::string bytes(32 << 20, 'x');
  EXPECT_GT(
      meanwhile([&] { return write(server.client, bytes.data(), bytes.size()); }, [&] { server.kill(); }), 0);
  must(write(gate.a, "x", 1), "write");
  EXPECT_EQ(exit_status(child), 0);
}

void expect_good_redial(const Server& server) {
  EXPECT_GIVES(connect_to(server.client, server.listener), 0);
  const int accepted = must(accept(server.listener, nullptr, nullptr), "accept");
  must(write(accepted, "new", 3), "write");
  EXPECT_EQ(take(server.client, 100, 0), "new");
  warm_up(server.client, accepted);
  close(accepted);
  EXPECT_GIVES(read(server.client, scratch, 1), 0);
}

// The kernel allows that only if no call has yet told the program that the first one succeeded.
CASE(Redial, AfterADeathReportsItAndStartsAfresh) {
  for (const bool has_read_error : {false, true}) {
    const Server server([&](int own) { has_read_error || write(own, "old", 3); }, SOCK_NONBLOCK);
    server.die_on_unread_bytes();
    if (has_read_error) EXPECT_GIVES(read(server.client, scratch, 1), -ECONNRESET);
    EXPECT_GIVES(connect_to(server.client, server.listener), has_read_error ? -ECONNABORTED : -ECONNRESET);
    expect_good_redial(server);
  }
}

CASE(Redial, AfterAResetDropsTheOldBytes) {
  const Server server(
      [](int own) {
        must(write(own, "old", 3), "write");
        close_with_reset(own);
      },
      SOCK_NONBLOCK);
  server.warm();
  EXPECT_GIVES(connect_to(server.client, server.listener), -ECONNRESET);
  expect_good_redial(server);
  server.exit();
}

CASE(Redial, IsRefusedAfterABlockingConnect) {
  const Server server([](int own) { must(write(own, "old", 3), "write"); });
  server.die_on_unread_bytes();
  EXPECT_GIVES(connect_to(server.client, server.listener), -EISCONN);
  EXPECT_TAKES(server.client, "old");
  EXPECT_GIVES(read(server.client, scratch, 1), -ECONNRESET);
  EXPECT_GIVES(connect_to(server.client, server.listener), -EISCONN);
}

}  // namespace
}  // namespace nearwire::differential
