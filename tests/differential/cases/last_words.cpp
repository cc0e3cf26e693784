// What is left of a connection whose peer died on unread bytes.
#include <sys/epoll.h>

#include "harness/suite.hpp"

namespace nearwire::differential {
namespace {

void die(int /*own*/) {
  (void)raise(SIGKILL);
}

CASE(Death, LastBytesOfAPeerThatDiedOnUnreadOnesSurviveAHandOver) {
  pid_t child = 0;
  const int survivor = connection_to_child_that(
      [](int own) {
        put(own, "last words\n");
        die(own);
      },
      &child);
  EXPECT_TRUE(eventually([&] { return mask(survivor, 0) == (kHup | kErr); }));
  FILE* stream = fdopen(survivor, "r");
  EXPECT_STREQ(fgets(scratch, sizeof scratch, stream), "last words\n");
  EXPECT_EQ(outcome_of(fgetc(stream)), Outcome{-ECONNRESET});
}

CASE(Death, ItsErrorSurvivesAHandOver) {
  for (const int error : {EPIPE, ECONNRESET}) {
    pid_t child = 0;
    const int survivor = connection_to_child_that(
        [&](int own) {
          if (error == EPIPE) shutdown(own, SHUT_WR);
          if (error == ECONNRESET) EXPECT_EQ(mask(own, kRdHup, -1), kRdHup);
          die(own);
        },
        &child);
    if (error == ECONNRESET) shutdown(survivor, SHUT_WR);
    exit_status(child);
    EXPECT_TRUE(eventually([&] { return mask(survivor, 0) == (kHup | kErr); }));
    EXPECT_NE(fdopen(survivor, "r"), nullptr);
    EXPECT_GIVES(option(survivor, SO_ERROR), error);
  }
}

// The agent then finds no socket to guard, and the FIN is still to come.
HUGE_CASE(Death, JustAsTheWriterHandsOverIsStillAReset) {
  for (int round = 0; round < 40; ++round) {
    pid_t child = 0;
    const int survivor = connection_to_child_that(die, &child);
    usleep(round * 10);
    FILE* stream = fdopen(survivor, "r");
    errno = 0;
    EXPECT_EQ(outcome_of(fgetc(stream)), Outcome{-ECONNRESET}) << "in round " << round;
    exit_status(child);
    (void)fclose(stream);
  }
}

HUGE_CASE(Death, JustAsTheWriterForksIsAResetForTheChildThatReads) {
  for (int round = 0; round < 60; ++round) {
    pid_t child = 0;
    const int survivor = connection_to_child_that(die, &child);
    usleep(round * 5);
    const Pair gate = unix_pair();
    const pid_t reader = in_child([&] {
      FILE* stream = fdopen(survivor, "r");
      must(write(gate.b, "x", 1), "write");
      must(read(gate.b, scratch, 1), "read");
      EXPECT_EQ(outcome_of(fgetc(stream)), Outcome{-ECONNRESET}) << "in round " << round;
    });
    must(read(gate.a, scratch, 1), "read");
    exit_status(child);
    mask(survivor, 0, 1);
    must(write(gate.a, "x", 1), "write");
    EXPECT_EQ(exit_status(reader), 0);
    for (const int descriptor : {survivor, gate.a, gate.b}) close(descriptor);
  }
}

CASE(Death, ItsErrorGoesToAReceiveOfNoBytes) {
  pid_t child = 0;
  const int survivor = connection_to_child_that(
      [&](int own) {
        EXPECT_EQ(mask(own, kRdHup, -1), kRdHup);
        die(own);
      },
      &child);
  shutdown(survivor, SHUT_WR);
  exit_status(child);
  EXPECT_TRUE(eventually([&] { return mask(survivor, 0) == (kHup | kErr); }));
  EXPECT_GIVES(recv(survivor, scratch, 0, MSG_DONTWAIT), -ECONNRESET);
  EXPECT_GIVES(recv(survivor, scratch, 0, MSG_DONTWAIT), 0);
}

std::string name_of(int socket, socklen_t room = sizeof(sockaddr_storage)) {
  std::string name(sizeof(sockaddr_storage), '?');
  EXPECT_GIVES(getsockname(socket, reinterpret_cast<sockaddr*>(name.data()), &room), 0);
  return name + std::to_string(room);
}

// The end that connected, since the other is bound to its listener's address.
CASE(Death, LeavesTheSurvivorItsOwnAddress) {
  const bool a_connected = option(a, SO_DOMAIN) == AF_INET;
  const int survivor = a_connected ? a : b;
  const int doomed = a_connected ? b : a;
  const std::string whole = name_of(survivor);
  const std::string cut = name_of(survivor, 6);
  const pid_t child = in_child([&] {
    close(survivor);
    while (read(doomed, scratch, 1) == 1 && scratch[0] != '.') must(write(doomed, scratch, 1), "write");
    die(doomed);
  });
  close(doomed);
  warm_up_with_echo(survivor);
  EXPECT_SENDS(write(survivor, ".unread", 7), 7);
  exit_status(child);
  EXPECT_GIVES(read(survivor, scratch, 1), -ECONNRESET);
  EXPECT_EQ(name_of(survivor), whole);
  EXPECT_EQ(name_of(survivor, 6), cut);
  socklen_t room = sizeof scratch;
  EXPECT_GIVES(getsockname(survivor, reinterpret_cast<sockaddr*>(edge_of_memory()), &room), -EFAULT);
  EXPECT_EQ(exit_status(in_child([&] { EXPECT_EQ(name_of(dup(survivor)), whole); })), 0);
  const sockaddr nowhere{AF_UNSPEC, {}};
  EXPECT_GIVES(connect(survivor, &nowhere, sizeof nowhere), 0);
  EXPECT_NE(name_of(survivor), whole);
}

CASE(Death, LeavesAnEarlierChildTheSurvivorsAddress) {
  const auto [survivor, doomed] = option(a, SO_DOMAIN) == AF_INET ? Pair{a, b} : Pair{b, a};
  const std::string name = name_of(survivor);
  const Pair gate = unix_pair();
  const pid_t peer = in_child([survivor = survivor, doomed = doomed] {
    close(survivor);
    while (read(doomed, scratch, 1) == 1 && scratch[0] != '.') must(write(doomed, scratch, 1), "write");
    pause();
  });
  close(doomed);
  warm_up_with_echo(survivor);
  EXPECT_SENDS(write(survivor, ".unread", 7), 7);
  const pid_t holder = in_child([&, survivor = survivor] {
    must(read(gate.b, scratch, 1), "read");
    EXPECT_EQ(name_of(survivor), name);
  });
  kill(peer, SIGKILL);
  exit_status(peer);
  EXPECT_GIVES(read(survivor, scratch, 1), -ECONNRESET);
  must(write(gate.a, "x", 1), "write");
  EXPECT_EQ(exit_status(holder), 0);
}

CASE(Death, OnUnreadBytesIsOneEdgeAndNeverAPlainHangUp) {
  const int epoll = epoll_create1(0);
  const Pair gate = unix_pair();
  pid_t child = 0;
  const int survivor = connection_to_child_that(
      [&](int own) {
        must(read(gate.b, scratch, 1), "read");
        die(own);
      },
      &child);
  epoll_event event{EPOLLIN | EPOLLRDHUP | EPOLLET, {}};
  must(epoll_ctl(epoll, EPOLL_CTL_ADD, survivor, &event), "epoll_ctl");
  must(write(gate.a, "x", 1), "write");
  exit_status(child);  // a wait that races a reset can get two edges from the kernel itself
  EXPECT_EQ(epoll_wait(epoll, &event, 1, 1000), 1);
  EXPECT_EQ(static_cast<int>(event.events), kIn | kRdHup | kHup | kErr);
  EXPECT_GIVES(write(survivor, "x", 1), -ECONNRESET);
  EXPECT_GIVES(epoll_wait(epoll, &event, 1, 0), 0);
}

}  // namespace
}  // namespace nearwire::differential
