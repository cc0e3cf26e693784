// What poll and select report, and what recv and send then do, in each state of a connection.
#include <sys/resource.h>
#include <sys/select.h>

#include <thread>

#include "harness/suite.hpp"

namespace nearwire::differential {
namespace {

// select's three answers, as kIn, kOut and kPri.
int selected(int socket) {
  fd_set sets[3];
  for (fd_set& set : sets) {
    FD_ZERO(&set);
    FD_SET(socket, &set);
  }
  timeval now{};
  const int count = select(socket + 1, &sets[0], &sets[1], &sets[2], &now);
  const int found = (FD_ISSET(socket, &sets[0]) ? kIn : 0) | (FD_ISSET(socket, &sets[1]) ? kOut : 0) |
                    (FD_ISSET(socket, &sets[2]) ? kPri : 0);
  EXPECT_EQ(count, __builtin_popcount(found));
  return found;
}

CASE(Masks, NeverConnected) {
  const int fresh = new_socket();
  EXPECT_GIVES(mask(fresh), kOut | kHup);
  EXPECT_GIVES(recv(fresh, scratch, 1, 0), -ENOTCONN);
  EXPECT_GIVES(send(fresh, "x", 1, 0), -EPIPE);
  EXPECT_EQ(sigpipes(), 1);
}

CASE(Masks, Established) {
  EXPECT_GIVES(mask(b), kOut);
  EXPECT_GIVES(recv(b, scratch, 1, MSG_DONTWAIT), -EAGAIN);
  put(a, "hello");
  EXPECT_GIVES(mask(b), kIn | kOut);
  EXPECT_GIVES(mask(b, POLLRDNORM | POLLWRNORM), POLLRDNORM | POLLWRNORM);
  EXPECT_GIVES(mask(b, 0), 0);
  EXPECT_GIVES(selected(b), kIn | kOut);
  EXPECT_TAKES(b, "hello");
  EXPECT_GIVES(selected(b), kOut);
}

CASE(Masks, AfterOwnShutWr) {
  put(a, "hello");
  EXPECT_GIVES(shutdown(a, SHUT_WR), 0);
  EXPECT_GIVES(mask(a), kOut);
  EXPECT_GIVES(send(a, "", 0, 0), -EPIPE);
  EXPECT_GIVES(send(a, "x", 1, 0), -EPIPE);
  EXPECT_EQ(sigpipes(), 2);
  EXPECT_GIVES(recv(a, scratch, 1, MSG_DONTWAIT), -EAGAIN);
  put(b, "reply");
  EXPECT_TAKES(a, "reply");
}

CASE(Masks, AfterOwnShutWrWithFullBuffer) {
  fill_to_the_brim(a);
  EXPECT_GIVES(mask(a), 0);
  EXPECT_GIVES(shutdown(a, SHUT_WR), 0);
  EXPECT_GIVES(mask(a), kOut);
}

CASE(Masks, AfterOwnShutRdLaterDataStillArrives) {
  put(a, "early");
  EXPECT_GIVES(shutdown(b, SHUT_RD), 0);
  EXPECT_TAKES(b, "early");
  EXPECT_GIVES(mask(b), kIn | kOut | kRdHup);
  EXPECT_GIVES(mask(a), kOut);
  EXPECT_GIVES(recv(b, scratch, 1, 0), 0);
  put(a, "later");
  EXPECT_TAKES(b, "later");
  put(b, "reply");
  EXPECT_TAKES(a, "reply");
}

CASE(Masks, AfterOwnShutRdwrArrivingDataResets) {
  put(a, "early");
  EXPECT_GIVES(shutdown(b, SHUT_RDWR), 0);
  EXPECT_GIVES(mask(b), kIn | kOut | kRdHup | kHup);
  EXPECT_TAKES(b, "early");
  EXPECT_GIVES(recv(b, scratch, 1, 0), 0);
  EXPECT_GIVES(send(b, "x", 1, MSG_NOSIGNAL), -EPIPE);
  put(a, "later");
  EXPECT_GIVES(mask(a), kIn | kOut | kRdHup | kHup | kErr);
  EXPECT_GIVES(recv(b, scratch, 5, 0), -ECONNRESET);
}

CASE(Masks, PeerDidShutWr) {
  put(a, "hello");
  EXPECT_GIVES(shutdown(a, SHUT_WR), 0);
  EXPECT_GIVES(mask(b), kIn | kOut | kRdHup);
  EXPECT_TAKES(b, "hello");
  EXPECT_GIVES(mask(b), kIn | kOut | kRdHup);
  EXPECT_GIVES(recv(b, scratch, 1, 0), 0);
  EXPECT_GIVES(send(b, "x", 1, 0), 1);
  EXPECT_TAKES(a, "x");
}

CASE(Masks, PeerClosed) {
  put(a, "hello");
  EXPECT_GIVES(close(a), 0);
  EXPECT_GIVES(mask(b), kIn | kOut | kRdHup);
  EXPECT_TAKES(b, "hello");
  EXPECT_GIVES(recv(b, scratch, 1, 0), 0);
  EXPECT_GIVES(mask(b), kIn | kOut | kRdHup);
}

CASE(Masks, BothDidShutWr) {
  put(a, "hello");
  EXPECT_GIVES(shutdown(a, SHUT_WR), 0);
  EXPECT_GIVES(shutdown(b, SHUT_WR), 0);
  EXPECT_GIVES(mask(a), kIn | kOut | kRdHup | kHup);
  EXPECT_GIVES(mask(b), kIn | kOut | kRdHup | kHup);
  EXPECT_TAKES(b, "hello");
  EXPECT_GIVES(recv(b, scratch, 1, 0), 0);
  EXPECT_GIVES(send(b, "x", 1, MSG_NOSIGNAL), -EPIPE);
}

CASE(Masks, ResetPendingThenConsumed) {
  put(a, "hello");
  EXPECT_TAKES(b, "hello");
  close_with_reset(a);
  EXPECT_GIVES(mask(b), kIn | kOut | kRdHup | kHup | kErr);
  EXPECT_GIVES(mask(b, 0), kHup | kErr);
  EXPECT_GIVES(selected(b), kIn | kOut);
  EXPECT_GIVES(option(b, SO_ERROR), ECONNRESET);
  EXPECT_GIVES(mask(b), kIn | kOut | kRdHup | kHup);
  EXPECT_GIVES(recv(b, scratch, 1, 0), 0);
  EXPECT_GIVES(send(b, "x", 1, 0), -EPIPE);
  EXPECT_EQ(sigpipes(), 1);
}

CASE(Masks, ConnectRefused) {
  const int listener = new_listener();
  const int client = new_socket(SOCK_NONBLOCK);
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  getsockname(listener, reinterpret_cast<sockaddr*>(&address), &size);
  close(listener);
  EXPECT_GIVES(connect(client, reinterpret_cast<sockaddr*>(&address), size), -EINPROGRESS);
  EXPECT_GIVES(mask(client), kIn | kOut | kRdHup | kHup | kErr);
  EXPECT_GIVES(option(client, SO_ERROR), ECONNREFUSED);
  EXPECT_GIVES(mask(client), kIn | kOut | kRdHup | kHup);
}

CASE(Masks, PollMixesSocketsWithOtherDescriptors) {
  int ends[2];
  must(pipe(ends), "pipe");
  put(a, "hello");
  must(write(ends[1], "x", 1), "write");
  pollfd entries[] = {{b, POLLIN, 0}, {-1, POLLIN, 7}, {ends[0], POLLIN, 0},
                      {a, POLLIN, 7}, {b, POLLIN, 0},  {900, POLLIN, 0}};
  EXPECT_GIVES(poll(entries, std::size(entries), -1), 4);
  const short expected[] = {POLLIN, 0, POLLIN, 0, POLLIN, POLLNVAL};
  for (size_t i = 0; i < std::size(entries); ++i) {
    EXPECT_EQ(entries[i].revents, expected[i]) << i;
    EXPECT_EQ(entries[i].events, POLLIN) << i;
  }
}

CASE(Masks, PollTakesThousandsOfEntries) {
  put(a, "hello");
  std::vector<pollfd> entries(1000, pollfd{a, POLLIN, 0});
  entries.back().fd = b;
  EXPECT_GIVES(poll(entries.data(), entries.size(), -1), 1);
  EXPECT_EQ(entries.back().revents, POLLIN);
}

void set_descriptor_limit(rlim_t soft) {
  rlimit limit{};
  must(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  limit.rlim_cur = soft;
  must(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

HEAVY_CASE(Masks, PollTakesAsManyEntriesAsTheDescriptorLimit) {
  set_descriptor_limit(256);
  std::vector<pollfd> entries(257, pollfd{unix_pair().a, POLLIN, 0});
  entries[0].fd = b;
  EXPECT_GIVES(poll(entries.data(), 257, 0), -EINVAL);
  EXPECT_GIVES(poll(entries.data(), 256, 5), 0);
  EXPECT_GIVES(meanwhile([&] { return poll(entries.data(), 256, -1); }, [&] { put(a, "x"); }), 1);
  EXPECT_TAKES(b, "x");
  EXPECT_GIVES(shutdown(b, SHUT_WR), 0);
  EXPECT_GIVES(meanwhile([&] { return poll(entries.data(), 256, -1); }, [&] { put(a, "x"); }), 1);
}

CASE(Masks, SelectReachesPastTheUsualSetSize) {
  set_descriptor_limit(4096);
  const Pair local = unix_pair();
  constexpr int kHigh = 1500;
  must(dup2(local.a, kHigh), "dup2");
  put_at_once(local.b, "x");
  put(a, "x");
  for (const int limit : {kHigh + 1, 2048, 4096}) {
    fd_set readable[4096 / FD_SETSIZE]{};
    FD_SET(b, &readable[0]);
    FD_SET(kHigh % FD_SETSIZE, &readable[kHigh / FD_SETSIZE]);
    EXPECT_GIVES(select(limit, readable, nullptr, nullptr, nullptr), 2);
  }
}

// Unlike poll, it takes more descriptors than the limit.
void expect_select_works_at_limit(int a, int b, rlim_t limit) {
  const Pair local = unix_pair();
  const Pair idle = unix_pair();
  const int closed = dup(STDOUT_FILENO);
  close(closed);
  fd_set readable;
  const auto select_with = [&](int another, timeval* timeout) {
    FD_ZERO(&readable);
    for (const int each : {b, local.b, idle.a, idle.b, another}) FD_SET(each, &readable);
    return select(FD_SETSIZE, &readable, nullptr, nullptr, timeout);
  };
  put(a, "hello");
  // The other thread opens no file, as `meanwhile` would.
  const auto expect_wakes = [&](int reader, const std::function<void()>& action) {
    const std::jthread other([&] {
      usleep(10'000);
      action();
    });
    EXPECT_GIVES(select_with(b, nullptr), 1);
    EXPECT_TRUE(FD_ISSET(reader, &readable));
  };
  rlimit before{};
  must(getrlimit(RLIMIT_NOFILE, &before), "getrlimit");
  set_descriptor_limit(limit);
  EXPECT_GIVES(select_with(b, nullptr), 1);
  EXPECT_GIVES(select_with(closed, nullptr), -EBADF);
  EXPECT_TAKES(b, "hello");
  timeval brief{0, 2000};
  EXPECT_GIVES(select_with(b, &brief), 0);
  expect_wakes(b, [&] { EXPECT_EQ(write(a, "x", 1), 1); });
  EXPECT_TAKES(b, "x");
  expect_wakes(local.b, [&] { EXPECT_EQ(write(local.a, "y", 1), 1); });
  EXPECT_GIVES(read(local.b, scratch, 1), 1);
  set_option(b, SO_RCVTIMEO, timeval{0, 2000});
  EXPECT_GIVES(read(b, scratch, 1), -EAGAIN);
  expect_wakes(b, [&] { shutdown(a, SHUT_WR); });
  EXPECT_EQ(selected(b), kIn | kOut);
  EXPECT_GIVES(read(b, scratch, 1), 0);
  set_descriptor_limit(before.rlim_cur);
}

HEAVY_CASE(Masks, SelectTakesMoreDescriptorsThanTheLimit) {
  expect_select_works_at_limit(a, b, 2);
}

HEAVY_CASE(Masks, SelectWorksWithADescriptorLimitOfZero) {
  expect_select_works_at_limit(a, b, 0);
}

CASE(Masks, SelectRefusesAClosedDescriptor) {
  put(a, "hello");
  const int closed = dup(STDOUT_FILENO);
  close(closed);
  fd_set readable;
  FD_ZERO(&readable);
  FD_SET(b, &readable);
  FD_SET(closed, &readable);
  EXPECT_GIVES(select(FD_SETSIZE, &readable, nullptr, nullptr, nullptr), -EBADF);
}

CASE(Masks, SelectLeavesTheTimeThatRemains) {
  fd_set readable;
  FD_ZERO(&readable);
  FD_SET(b, &readable);
  timeval limit{100, 0};
  EXPECT_GIVES(
      meanwhile([&] { return select(b + 1, &readable, nullptr, nullptr, &limit); }, [&] { put(a, "x"); }), 1);
  EXPECT_TRUE(limit.tv_sec > 50 && limit.tv_sec < 100) << limit.tv_sec;
  EXPECT_TAKES(b, "x");
  limit = {0, 2000};
  EXPECT_GIVES(select(b + 1, &readable, nullptr, nullptr, &limit), 0);
  EXPECT_FALSE(FD_ISSET(b, &readable));
  EXPECT_EQ(limit.tv_usec, 0);
}

}  // namespace
}  // namespace nearwire::differential
