// vms_echoes PORT, or vms_echoes PORT ADDRESS THREADS: a server and its client, with one blocking thread for
// each connection. The client checks each echo, and answers each line of input with the number so far.
#include <arpa/inet.h>
#include <netinet/tcp.h>

#include <array>
#include <atomic>
#include <iostream>
#include <thread>

#include "base/error.hpp"

namespace {

using nearwire::base::check;
using Message = std::array<uint32_t, 25>;

std::atomic<uint64_t> echoes;

void echo(int end) {
  for (Message message; recv(end, &message, sizeof message, MSG_WAITALL) > 0;)
    send(end, &message, sizeof message, MSG_NOSIGNAL);
}

void ask(int end) {
  for (Message sent{}, got{};; ++sent[0], ++echoes) {
    check(send(end, &sent, sizeof sent, 0), "send");
    if (recv(end, &got, sizeof got, MSG_WAITALL) != sizeof got || got != sent)
      nearwire::base::fail("wrong echo");
  }
}

int make_socket() {
  const int end = check(socket(AF_INET, SOCK_STREAM, 0), "socket");
  const int on = 1;
  check(setsockopt(end, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "TCP_NODELAY");
  return end;
}

}  // namespace

int main(int count, char** words) {
  if (count != 2 && count != 4) return 2;
  const sockaddr_in address{AF_INET, htons(std::stoi(words[1])), {count == 4 ? inet_addr(words[2]) : 0}, {}};
  const auto* const name = reinterpret_cast<const sockaddr*>(&address);
  if (count == 2) {
    const int listener = make_socket();
    check(bind(listener, name, sizeof address), "bind");
    check(listen(listener, SOMAXCONN), "listen");
    for (;;) std::thread(echo, check(accept(listener, nullptr, nullptr), "accept")).detach();
  }
  for (int threads = std::stoi(words[3]); threads > 0; --threads) {
    const int end = make_socket();
    check(connect(end, name, sizeof address), "connect");
    std::thread(ask, end).detach();
  }
  for (std::string line; std::getline(std::cin, line);) std::cout << echoes << std::endl;
}
