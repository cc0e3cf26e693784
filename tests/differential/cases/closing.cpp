// Closing, resets, listeners and connecting.
#include <thread>

#include "harness/suite.hpp"

namespace nearwire::differential {
namespace {

int peer_name(int socket) {
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  return getpeername(socket, reinterpret_cast<sockaddr*>(&address), &size);
}

CASE(Closing, OnUnreadDataResets) {
  put(a, "unread");
  EXPECT_GIVES(close(b), 0);
  EXPECT_GIVES(mask(a), kIn | kOut | kRdHup | kHup | kErr);
  EXPECT_GIVES(recv(a, scratch, 1, 0), -ECONNRESET);
}

CASE(Closing, OnPartlyReadDataResets) {
  put(a, "unread");
  EXPECT_TAKES(b, "unrea");
  EXPECT_GIVES(close(b), 0);
  EXPECT_GIVES(recv(a, scratch, 1, 0), -ECONNRESET);
}

CASE(Closing, AfterReadingEverythingIsClean) {
  put(a, "all read");
  EXPECT_TAKES(b, "all read");
  EXPECT_GIVES(close(b), 0);
  EXPECT_GIVES(recv(a, scratch, 1, 0), 0);
  EXPECT_GIVES(option(a, SO_ERROR), 0);
}

CASE(Closing, ReceivedDataSurvivesAReset) {
  put(a, "survives");
  close_with_reset(a);
  EXPECT_GIVES(ioctl_value(b, FIONREAD), 8);
  EXPECT_EQ(take(b, 100), "survives");
  EXPECT_GIVES(recv(b, scratch, 1, 0), -ECONNRESET);
  EXPECT_GIVES(recv(b, scratch, 1, 0), 0);
}

CASE(Closing, WaitallLeavesTheResetForAnyHolder) {
  put(a, "survives");
  close_with_reset(a);
  EXPECT_EQ(take(b, 100, MSG_WAITALL), "survives");
  EXPECT_EQ(exit_status(in_child([&] { EXPECT_GIVES(recv(b, scratch, 0, 0), -ECONNRESET); })), 0);
  EXPECT_GIVES(recv(b, scratch, 1, 0), 0);
}

CASE(Closing, SendTakesTheResetWithoutSigpipe) {
  put(a, "survives");
  close_with_reset(a);
  EXPECT_GIVES(send(b, "x", 1, 0), -ECONNRESET);
  EXPECT_EQ(sigpipes(), 0);
  EXPECT_GIVES(send(b, "x", 1, 0), -EPIPE);
  EXPECT_EQ(sigpipes(), 1);
  EXPECT_GIVES(send(b, "x", 1, MSG_NOSIGNAL), -EPIPE);
  EXPECT_EQ(sigpipes(), 0);
  EXPECT_TAKES(b, "survives");
  EXPECT_GIVES(recv(b, scratch, 1, 0), 0);
}

CASE(Closing, WriteAfterCleanCloseLeavesEpipePending) {
  put(a, "last words");
  EXPECT_GIVES(close(a), 0);
  EXPECT_GIVES(send(b, "x", 1, 0), 1);
  EXPECT_GIVES(mask(b), kIn | kOut | kRdHup | kHup | kErr);
  EXPECT_TAKES(b, "last words");
  EXPECT_GIVES(recv(b, scratch, 1, 0), 0);
  EXPECT_GIVES(option(b, SO_ERROR), EPIPE);
}

CASE(Closing, ResetDiscardsWhatTheSenderHeld) {
  const size_t written = fill(a);
  close_with_reset(a);
  Outcome end{};
  const std::string arrived = take_rest(b, &end);
  EXPECT_EQ(end, Outcome{-ECONNRESET});
  EXPECT_TRUE(!arrived.empty() && arrived.size() < written) << arrived.size();
  EXPECT_TRUE(same_bytes(arrived, pattern(arrived.size())));
}

CASE(Closing, FinQueuesBehindAFullWindow) {
  const size_t written = fill(a);
  EXPECT_GIVES(close(a), 0);
  EXPECT_GIVES(mask(b), kIn | kOut);
  Outcome end{};
  EXPECT_TRUE(same_bytes(take_rest(b, &end), pattern(written)));
  EXPECT_EQ(end, Outcome{0});
}

HEAVY_CASE(Closing, LingerBlocksCloseAndStillDelivers) {
  const size_t written = fill(a);
  set_nonblocking(a);
  set_option(a, SO_LINGER, linger{1, 1});
  const auto start = std::chrono::steady_clock::now();
  EXPECT_GIVES(close(a), 0);
  EXPECT_GE(std::chrono::steady_clock::now() - start, std::chrono::milliseconds(900));
  Outcome end{};
  EXPECT_TRUE(same_bytes(take_rest(b, &end), pattern(written)));
  EXPECT_EQ(end, Outcome{0});
}

CASE(Closing, LingerReadsBackAsTheProgramSetIt) {
  set_option(b, SO_LINGER, linger{1, 7});
  put(a, "unread");
  for (const char* unread : {"unr", "ead"}) {
    linger value{};
    socklen_t size = sizeof value;
    EXPECT_GIVES(getsockopt(b, SOL_SOCKET, SO_LINGER, &value, &size), 0);
    EXPECT_EQ(std::pair(value.l_onoff, value.l_linger), std::pair(1, 7));
    EXPECT_TAKES(b, unread);
  }
  EXPECT_GIVES(close(b), 0);
  EXPECT_GIVES(recv(a, scratch, 1, 0), 0);
}

CASE(Closing, NotConnectedAfterAReset) {
  put(a, "hello");
  close_with_reset(a);
  EXPECT_GIVES(peer_name(b), -ENOTCONN);
  EXPECT_GIVES(shutdown(b, SHUT_WR), -ENOTCONN);
  EXPECT_TAKES(b, "hello");
}

CASE(Closing, NotConnectedAfterBothFins) {
  put(a, "hello");
  EXPECT_GIVES(shutdown(a, SHUT_WR), 0);
  EXPECT_GIVES(shutdown(a, SHUT_WR), 0);
  EXPECT_GIVES(peer_name(a), 0);
  EXPECT_GIVES(shutdown(b, SHUT_WR), 0);
  EXPECT_GIVES(peer_name(a), -ENOTCONN);
  EXPECT_GIVES(shutdown(a, SHUT_WR), -ENOTCONN);
  EXPECT_TAKES(b, "hello");
}

CASE(Closing, BadShutdownChangesNothing) {
  EXPECT_GIVES(shutdown(a, 17), -EINVAL);
  EXPECT_GIVES(write(a, "x", 1), 1);
  EXPECT_TAKES(b, "x");
}

CASE(Closing, InAnotherThreadWaitsForTheBlockedRecv) {
  EXPECT_GIVES(meanwhile([&] { return recv(b, scratch, 10, 0); },
                         [&] {
                           EXPECT_GIVES(close(b), 0);
                           EXPECT_GIVES(mask(a, kIn | kRdHup, 20), 0);
                           put(a, "late");
                         }),
               4);
  EXPECT_GIVES(recv(a, scratch, 1, 0), 0);
}

CASE(Closing, ShutdownInAnotherThreadWakesRecv) {
  EXPECT_GIVES(
      meanwhile([&] { return recv(b, scratch, 1, 0); }, [&] { EXPECT_GIVES(shutdown(b, SHUT_RD), 0); }), 0);
}

CASE(Closing, WakesThePeersRecv) {
  EXPECT_GIVES(meanwhile([&] { return recv(b, scratch, 1, 0); }, [&] { EXPECT_GIVES(close(a), 0); }), 0);
}

CASE(Closing, ResetWakesThePeersPoll) {
  EXPECT_GIVES(meanwhile([&] { return mask(b, kIn, -1); }, [&] { close_with_reset(a); }), kIn | kHup | kErr);
}

CASE(Closing, DisconnectResetsAndFreesTheSocket) {
  put(b, "dropped");
  const sockaddr nowhere{AF_UNSPEC, {}};
  EXPECT_GIVES(connect(a, &nowhere, sizeof nowhere), 0);
  EXPECT_GIVES(recv(b, scratch, 1, 0), -ECONNRESET);
  EXPECT_GIVES(ioctl_value(a, FIONREAD), 0);
  const int listener = new_listener();
  EXPECT_GIVES(connect_to(a, listener), 0);
  const int accepted = accept(listener, nullptr, nullptr);
  warm_up(a, accepted);
  EXPECT_SENDS(write(accepted, "again", 5), 5);
  EXPECT_EQ(take(a, 100), "again");
}

CASE(Listening, ClientWritesBeforeAccept) {
  const int listener = new_listener();
  const int client = new_socket();
  EXPECT_GIVES(connect_to(client, listener), 0);
  EXPECT_GIVES(write(client, "early", 5), 5);
  const int accepted = accept(listener, nullptr, nullptr);
  EXPECT_TAKES(accepted, "early");
  warm_up(client, accepted);
}

CASE(Listening, ClosingTheListenerResetsItsQueue) {
  const int listener = new_listener();
  const int client = new_socket();
  EXPECT_GIVES(connect_to(client, listener), 0);
  EXPECT_GIVES(close(listener), 0);
  EXPECT_GIVES(recv(client, scratch, 1, 0), -ECONNRESET);
}

CASE(Listening, ResetBeforeAcceptIsStillAccepted) {
  const int listener = new_listener();
  const int client = new_socket();
  EXPECT_GIVES(connect_to(client, listener), 0);
  EXPECT_GIVES(write(client, "early", 5), 5);
  close_with_reset(client);
  const int accepted = accept(listener, nullptr, nullptr);
  EXPECT_TAKES(accepted, "early");
  EXPECT_GIVES(recv(accepted, scratch, 1, 0), -ECONNRESET);
}

CASE(Listening, ShutdownWakesAccept) {
  const int listener = new_listener();
  EXPECT_GIVES(ioctl_value(listener, FIONREAD), -EINVAL);
  EXPECT_GIVES(
      meanwhile([&] { return accept(listener, nullptr, nullptr); }, [&] { shutdown(listener, SHUT_RD); }),
      -EINVAL);
  EXPECT_GIVES(listen(listener, 1), 0);
  EXPECT_GIVES(connect_to(new_socket(), listener), 0);
}

CASE(Listening, AcceptOutlivesAnotherThreadsClose) {
  const int listener = new_listener();
  const int client = new_socket();
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  must(getsockname(listener, reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  const auto connect_again = [&](int socket) {
    return connect(socket, reinterpret_cast<sockaddr*>(&address), size);
  };
  const auto close_and_connect = [&] {
    EXPECT_EQ(close(listener), 0);
    EXPECT_EQ(connect_again(client), 0);
  };
  const int accepted =
      must(meanwhile([&] { return accept(listener, nullptr, nullptr); }, close_and_connect), "accept");
  warm_up(client, accepted);
  EXPECT_GIVES(connect_again(new_socket()), -ECONNREFUSED);
}

CASE(Listening, AcceptHeedsEachChangeOfBlocking) {
  const int listener = new_listener();
  EXPECT_EQ(exit_status(in_child([&] { set_nonblocking(listener); })), 0);
  EXPECT_GIVES(accept(listener, nullptr, nullptr), -EAGAIN);
  const int own = new_listener();
  set_option(own, SO_RCVTIMEO, timeval{0, 1000});
  EXPECT_GIVES(accept(own, nullptr, nullptr), -EAGAIN);
  set_option(own, SO_RCVTIMEO, timeval{});
  set_nonblocking(own);
  EXPECT_GIVES(accept(own, nullptr, nullptr), -EAGAIN);
}

// The traffic makes the library notice that the child has gone.
CASE(Listening, AcceptHeedsTheChangesOfAChildThatIsLongGone) {
  const int nonblocking = new_listener();
  const int timed = new_listener();
  const pid_t child = in_child([&] {
    set_nonblocking(nonblocking);
    set_option(timed, SO_RCVTIMEO, timeval{0, 1000});
  });
  EXPECT_EQ(exit_status(child), 0);
  warm_up(a, b);
  EXPECT_GIVES(accept(nonblocking, nullptr, nullptr), -EAGAIN);
  EXPECT_GIVES(accept(timed, nullptr, nullptr), -EAGAIN);
}

HEAVY_CASE(Listening, AcceptOutlastsSeconds) {
  const int listener = new_listener();
  const auto connect_late = [&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(1200));
    connect_to(new_socket(), listener);
  };
  EXPECT_GT(meanwhile([&] { return accept(listener, nullptr, nullptr); }, connect_late), 0);
}

CASE(Listening, RepeatedNonblockingConnect) {
  const int listener = new_listener();
  set_nonblocking(listener);
  const int client = new_socket(SOCK_NONBLOCK);
  EXPECT_GIVES(connect_to(client, listener), -EINPROGRESS);
  EXPECT_GIVES(mask(client, kOut, -1), kOut);
  EXPECT_GIVES(connect_to(client, listener), 0);
  EXPECT_GIVES(connect_to(client, listener), -EISCONN);
  const int accepted = accept(listener, nullptr, nullptr);
  EXPECT_GIVES(fcntl(accepted, F_GETFL) & O_NONBLOCK, 0);
  warm_up(client, accepted);
  EXPECT_GIVES(read(client, scratch, 1), -EAGAIN);
  EXPECT_GIVES(meanwhile([&] { return read(accepted, scratch, 1); }, [&] { put(client, "x"); }), 1);
}

CASE(Listening, ConnectOnAConnectedSocketChangesNothing) {
  put(a, "unread");
  EXPECT_GIVES(connect_to(b, new_listener()), -EISCONN);
  EXPECT_GIVES(listen(b, 1), -EINVAL);
  EXPECT_TAKES(b, "unread");
}

CASE(Listening, AcceptedSocketsInheritOptions) {
  const int listener = new_listener();
  set_option(listener, SO_RCVTIMEO, timeval{0, 200'000});
  set_option(listener, SO_LINGER, linger{1, 0});
  const int client = new_socket();
  EXPECT_GIVES(connect_to(client, listener), 0);
  const int accepted = accept4(listener, nullptr, nullptr, SOCK_CLOEXEC);
  warm_up(client, accepted);
  EXPECT_GIVES(fcntl(accepted, F_GETFD), FD_CLOEXEC);
  EXPECT_GIVES(option(accepted, TCP_NODELAY, IPPROTO_TCP), 1);
  EXPECT_GIVES(read(accepted, scratch, 1), -EAGAIN);
  EXPECT_GIVES(close(accepted), 0);
  EXPECT_GIVES(read(client, scratch, 1), -ECONNRESET);
}

CASE(Listening, ReusedAddressesAndDescriptorsCarryNothingOver) {
  const int listener = new_listener();
  // A port that connect picks may be shared with an older connection, and then cannot be bound.
  sockaddr_storage own{static_cast<sa_family_t>(option(listener, SO_DOMAIN)), {}, {}};
  socklen_t size = sizeof own;
  for (const char* text : {"first", "second", "third"}) {
    const int client = new_socket();
    must(bind(client, reinterpret_cast<sockaddr*>(&own), size), "bind");
    EXPECT_GIVES(connect_to(client, listener), 0);
    getsockname(client, reinterpret_cast<sockaddr*>(&own), &size);
    const int accepted = accept(listener, nullptr, nullptr);
    warm_up(client, accepted);
    must(write(client, text, strlen(text)), "write");
    EXPECT_EQ(take(accepted, 100, MSG_PEEK), text);
    close_with_reset(client);
    close(accepted);
  }
}

}  // namespace
}  // namespace nearwire::differential
