#include "agent/daemon/peer_finder.hpp"

#include "agent/daemon/host_names.hpp"
#include "base/log.hpp"

namespace nearwire::agent {
namespace {

constexpr std::chrono::seconds kBetweenLookups{30};
constexpr std::chrono::seconds kAfterFailure{2};

}  // namespace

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
