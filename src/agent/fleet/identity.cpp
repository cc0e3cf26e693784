#include "agent/fleet/identity.hpp"

#include "base/files.hpp"
#include "sockets/options.hpp"
#include "sockets/routes.hpp"

namespace nearwire::fleet {
namespace {

Endpoint host_endpoint(const char* setting, const std::string& text) try {
  const Endpoint endpoint = Endpoint::parse(text);
  if (endpoint.port == 0 || endpoint.address == Address() || endpoint.address == Address::parse("0.0.0.0")) {
    base::fail("'{}' is not an address and port that other hosts can send to", text);
  }
  return endpoint;
} catch (const std::exception& error) {
  base::fail("{}: {}", setting, error.what());
}

// A host is a kernel's network namespace, of which one machine may have several.
uint64_t this_boot() {
  const base::Descriptor any(
      base::check(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a socket"));
  const auto netns = sockets::get_option<uint64_t>(any.get(), SOL_SOCKET, SO_NETNS_COOKIE);
  return hash_of(base::read_file("/proc/sys/kernel/random/boot_id") + std::to_string(netns));
}

}  // namespace

std::string read_key(const std::filesystem::path& file, const char* setting) try {
  using std::filesystem::perms;
  if (!std::filesystem::is_regular_file(file)) {
    base::fail(
        "{0} is not a file. Make it with (umask 077; head -c 32 /dev/urandom > {0}), "
        "and copy it to every host",
        file.native());
  }
  if ((std::filesystem::status(file).permissions() & perms::others_all) != perms::none) {
    base::fail("{0} is open to every user. Run chmod 600 {0}", file.native());
  }
  std::string material = base::read_file(file);
  if (material.size() < Secret::kLeastBytes) {
    base::fail("{} has {} bytes, and a key needs {}", file.native(), material.size(), Secret::kLeastBytes);
  }
  return material;
} catch (const std::exception& error) {
  base::fail("{}: {}", setting, error.what());
}

Patience patience_of(const std::string& partition_ms) {
  if (partition_ms == "patient") return kPatient;
  return {partition_ms == "never" ? kGreatestAge : Time(std::stoul(partition_ms))};
}

std::set<Address> own_addresses() {
  std::set<Address> addresses;
  for (const int family : {AF_INET, AF_INET6}) {
    for (const sockets::Subnet& subnet : sockets::own_subnets(family)) {
      if (!subnet.address.is_loopback()) addresses.insert(subnet.address);
    }
  }
  return addresses;
}

FleetIdentity::FleetIdentity(const FleetSettings& settings)
    : alone(settings.listen.empty()),
      self{alone ? Endpoint() : host_endpoint("fleet.listen", settings.listen), this_boot()},
      secret(settings.key, settings.second_key),
      patience(patience_of(settings.partition_ms)) {
  if (alone && !settings.peers.empty()) base::fail("fleet.peers is set, so fleet.listen must be too");
  for (const std::string& peer : settings.peers) {
    seeds.push_back(host_endpoint("fleet.peers", peer));
    if (seeds.back().address.family() != self.endpoint.address.family()) {
      base::fail("fleet.peers: {} is not of the same IP version as fleet.listen", peer);
    }
  }
}

}  // namespace nearwire::fleet
