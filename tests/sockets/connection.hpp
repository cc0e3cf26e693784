// Real connections over the loopback interface of a namespace of the test's own.
#pragma once

#include <gtest/gtest.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "sockets/flow.hpp"

namespace nearwire::sockets {

inline void enter_fresh_namespace() {
  ASSERT_EQ(unshare(CLONE_NEWNET), 0) << "these tests need root";
  const int control = socket(AF_INET, SOCK_DGRAM, 0);
  ifreq loopback{};
  loopback.ifr_name[0] = 'l';
  loopback.ifr_name[1] = 'o';
  loopback.ifr_flags = IFF_UP;
  ASSERT_EQ(ioctl(control, SIOCSIFFLAGS, &loopback), 0);
  close(control);
}

inline Endpoint name_of(int socket) {
  sockaddr_storage name{};
  socklen_t size = sizeof name;
  EXPECT_EQ(getsockname(socket, reinterpret_cast<sockaddr*>(&name), &size), 0);
  return Endpoint::from(name);
}

struct Family {
  int domain;
  const char* address;
};

inline constexpr Family kFamilies[] = {{AF_INET, "127.0.0.1"}, {AF_INET6, "::1"}, {AF_INET6, "127.0.0.1"}};

struct Connection {
  explicit Connection(Family family)
      : listener(socket(family.domain, SOCK_STREAM, 0)), client(socket(family.domain, SOCK_STREAM, 0)) {
    sockaddr_storage name = Endpoint{Address::parse(family.address), 0}.name(family.domain);
    EXPECT_EQ(bind(listener, reinterpret_cast<sockaddr*>(&name), sizeof name), 0);
    EXPECT_EQ(listen(listener, 1), 0);
    name = name_of(listener).name(family.domain);
    EXPECT_EQ(connect(client, reinterpret_cast<sockaddr*>(&name), sizeof name), 0);
    server = accept(listener, nullptr, nullptr);
  }
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() {
    for (const int socket : {listener, client, server}) close(socket);
  }

  int listener;
  int client;
  int server = -1;
};

}  // namespace nearwire::sockets
