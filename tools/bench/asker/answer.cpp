#include <netinet/in.h>

#include "bench/asker/io.hpp"
#include "bench/asker/roles.hpp"
#include "bench/asker/script.hpp"
#include "bench/asker/waiter.hpp"
#include "larkspur/sockets.hpp"

namespace nearwire::bench {
namespace {

struct Caller {
  base::Descriptor socket;
  uint16_t port;
  uint64_t count;
  std::string_view expected;
};

void serve(const AskerOptions& options, const Script& script, std::vector<Caller>& callers) {
  const auto io = make_io(options, script.payload(), true);
  const auto waiter = make_waiter(options.wait);
  for (size_t number = 0; number < callers.size(); ++number)
    waiter->set(number, callers[number].socket.get());
  for (std::vector<size_t> ready;; ready.clear()) {
    waiter->wait(ready);
    for (const size_t number : ready) {
      Caller& caller = callers[number];
      const auto bytes = io->receive(caller.socket.get());
      if (!bytes) return;
      consume(caller.expected, *bytes);
      if (!caller.expected.empty()) continue;
      io->send(caller.socket.get(), script.exchange(caller.port, caller.count).reply);
      caller.expected = script.exchange(caller.port, ++caller.count).request;
    }
  }
}

}  // namespace

uint16_t port_of(int socket, int (*name)(int, sockaddr*, socklen_t*)) {
  sockaddr_in6 address{};  // IPv4 keeps its port in the same place
  socklen_t size = sizeof address;
  base::check(name(socket, reinterpret_cast<sockaddr*>(&address), &size), "get a socket's address");
  return ntohs(address.sin6_port);
}

void answer(const AskerOptions& options) {
  const Script script(options);
  const base::Descriptor listener = larkspur::listen_at({options.address, options.port}, 0);
  std::vector<std::vector<Caller>> shares(options.threads);
  for (size_t i = 0; i < options.connections; ++i) {
    base::Descriptor socket(base::check(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC), "accept"));
    const uint16_t port = port_of(socket.get(), getpeername);
    shares[i % options.threads].push_back({std::move(socket), port, 0, script.exchange(port, 0).request});
  }
  in_threads(options.threads, [&](size_t thread) { serve(options, script, shares[thread]); });
}

}  // namespace nearwire::bench
