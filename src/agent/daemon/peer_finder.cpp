#include "agent/daemon/peer_finder.hpp"

#include "agent/daemon/host_names.hpp"
#include "base/error.hpp"
#include "base/log.hpp"

namespace nearwire::agent {
namespace {

constexpr std::chrono::seconds kBetweenLookups{30};
constexpr std::chrono::seconds kAfterFailure{2};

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

}  // namespace

fleet::FleetSettings fleet_settings_of(const Settings& settings) {
  if (settings.fleet_listen.empty() && !settings.fleet_peers.empty())
    base::fail("fleet.peers is set, so fleet.listen must be too");
  fleet::FleetSettings fleet{address_to_listen_at(settings.fleet_listen), settings.fleet_peers,
                             settings.fleet_key_file, settings.fleet_partition_ms};
  std::erase_if(fleet.peers, std::not_fn(is_numeric));
  return fleet;
}

PeerFinder::PeerFinder(asio::io_context& loop, const Settings& settings, fleet::CrashMonitor& monitor)
    : monitor_(monitor),
      listen_(settings.fleet_listen),
      names_(settings.fleet_peers),
      errands_(loop),
      timer_(loop) {
  std::erase_if(names_, is_numeric);
  if (!names_.empty()) look_up();
}

void PeerFinder::look_up() {
  const auto job = [listen = listen_, names = names_] {
    Findings findings;
    for (const std::string& name : names) {
      try {
        const int family = sockets::Endpoint::parse(address_to_listen_at(listen)).address.family();
        for (const sockets::Endpoint& peer : resolve(name, family)) {
          if (!peer.address.is_loopback()) findings.peers.insert(peer);
        }
      } catch (const std::runtime_error& error) {
        findings.errors.emplace_back(error.what());
      }
    }
    return findings;
  };
  errands_.add(job, [this](std::future<Findings> findings) { take(findings.get()); });
}

void PeerFinder::take(const Findings& findings) {
  if (findings.errors != last_.errors && !findings.errors.empty())
    log::warning("peers_not_found", {{"errors", findings.errors}});
  if (findings.peers != last_.peers) log::info("peers_found", {{"count", findings.peers.size()}});
  last_ = findings;
  monitor_.introduce({findings.peers.begin(), findings.peers.end()});
  timer_.expires_after(findings.errors.empty() ? kBetweenLookups : kAfterFailure);
  timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) look_up();
  });
}

}  // namespace nearwire::agent
