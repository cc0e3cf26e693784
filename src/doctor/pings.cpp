#include "doctor/pings.hpp"

#include <net/if.h>
#include <sys/ioctl.h>

#include <thread>

#include "agent/daemon/configuration.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/netns.hpp"
#include "control/client.hpp"
#include "sockets/echo.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::doctor {

using sockets::Address;

namespace {

// In the socket's namespace. A host cannot ping itself without it.
bool has_loopback(int socket) {
  ifreq link{{"lo"}, {}};
  return ioctl(socket, SIOCGIFFLAGS, &link) == 0 && (link.ifr_flags & IFF_UP) != 0;
}

}  // namespace

std::set<Address> hosts_deaf_to_pings(const std::filesystem::path& state_folder) try {
  constexpr int kRounds = 20;
  constexpr int kMillisecondsEach = 200;
  const control::Client client = control::Client::if_running(state_folder);
  const agent::Settings settings = client.call("settings");
  const agent::KnownAddresses known =
      nlohmann::json::parse(base::read_file(state_folder / agent::kAddressesFileName));
  const Address own = sockets::Endpoint::parse(known.at(settings.fleet_listen)).address;
  std::set<Address> hosts;
  for (const std::string host : client.call("other_hosts")) hosts.insert(Address::parse(host));

  const int worker = client.status().at("worker_pid");
  const sockets::EchoSocket echoes =
      base::in_netns(sockets::open_netns(fmt::format("/proc/{}/ns/net", worker)).get(),
                     [&] { return sockets::EchoSocket(own.family()); });
  if (!hosts.empty() && has_loopback(echoes.descriptor())) hosts.insert(own);
  const sockaddr_storage name = sockets::Endpoint{own, 0}.name(own.family());
  if (bind(echoes.descriptor(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0) return {};
  const auto hear = [&] {
    echoes.receive([&](const Address& host, std::string_view) { hosts.erase(host); });
  };
  for (int round = 0; round < kRounds; ++round) {
    for (const Address& host : std::set(hosts)) {
      echoes.send(host, "nearwire doctor");
      hear();
    }
    for (int waited = 0; waited < kMillisecondsEach && !hosts.empty(); ++waited) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      hear();
    }
  }
  return hosts;
} catch (const std::exception&) {
  return {};
}

}  // namespace nearwire::doctor
