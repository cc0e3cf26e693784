#include "agent/daemon/host_names.hpp"

#include <netdb.h>

#include <cstring>
#include <memory>

#include "base/descriptor.hpp"
#include "base/error.hpp"

namespace nearwire::agent {

bool is_numeric(const std::string& host_and_port) try {
  sockets::Endpoint::parse(host_and_port);
  return true;
} catch (const std::invalid_argument&) {
  return false;
}

std::vector<sockets::Endpoint> resolve(const std::string& host_and_port, int family) {
  if (is_numeric(host_and_port)) return {sockets::Endpoint::parse(host_and_port)};
  const size_t colon = host_and_port.rfind(':');
  const std::string host = host_and_port.substr(0, colon);
  addrinfo wanted{};
  wanted.ai_family = family;
  wanted.ai_socktype = SOCK_DGRAM;
  addrinfo* first = nullptr;
  if (const int error = getaddrinfo(host.c_str(), &host_and_port.at(colon + 1), &wanted, &first); error != 0)
    base::fail("cannot find the address of {}: {}", host, gai_strerror(error));
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> list(first, freeaddrinfo);
  std::vector<sockets::Endpoint> endpoints;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    sockaddr_storage name{};
    std::memcpy(&name, entry->ai_addr, entry->ai_addrlen);
    endpoints.push_back(sockets::Endpoint::from(name));
  }
  return endpoints;
}

// Debian gives a machine's own name the address 127.0.1.1, which no other host could reach.
std::string address_to_listen_at(const std::string& listen) try {
  if (listen.empty() || is_numeric(listen)) return listen;
  for (const sockets::Endpoint& endpoint : resolve(listen)) {
    if (!endpoint.address.is_loopback()) return endpoint.text();
  }
  base::fail("{} stands only for a loopback address: give one that other hosts can reach", listen);
} catch (const std::runtime_error& error) {
  base::fail("fleet.listen: {}", error.what());
}

void require_own_address(const std::string& listen) {
  const sockets::Endpoint endpoint{sockets::Endpoint::parse(listen).address, 0};
  const sockaddr_storage name = endpoint.name(endpoint.address.family());
  const base::Descriptor probe(socket(name.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (bind(probe.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0 && errno == EADDRNOTAVAIL)
    base::fail("fleet.listen: {} is not an address of this host", endpoint.address.text());
}

}  // namespace nearwire::agent
