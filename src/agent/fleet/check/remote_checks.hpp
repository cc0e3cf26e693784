// A VM with a kernel of its own has a Sweeper inside. The host's only passes its news on.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agent/fleet/record.hpp"

namespace nearwire::fleet {

// The arguments of the Sweeper's calls.
struct RemoteNews {
  std::vector<Address> suspects{};
  bool are_all_suspect = false;
  std::optional<SocketQuery> query{};
  std::optional<Time> left_by{};  // if it has just arrived
};

// Any thread calls it, with locks held, so it must not wait.
using Forward = std::function<void(RemoteNews)>;

struct RemoteChecks {
  struct Vm {
    uint64_t tenant;
    std::vector<AddressKey> keys;
    Forward forward;

    // Its kernel dies with it.
    [[nodiscard]] std::vector<SocketQuery> remains() const {
      std::vector<SocketQuery> all;
      all.reserve(keys.size());
      for (const AddressKey& key : keys)
        all.push_back(
            {.state = SocketQuery::State::kNothingRemains, .tenant = tenant, .flow = {{}, {key.address, 0}}});
      return all;
    }
  };

  void suspect(const std::set<AddressKey>& peers) const {
    for (const auto& [name, vm] : vms) {
      RemoteNews news;
      for (const AddressKey& peer : peers) {
        if (peer.tenant == vm.tenant) news.suspects.push_back(peer.address);
      }
      if (!news.suspects.empty()) vm.forward(std::move(news));
    }
  }

  void suspect_all() const {
    for (const auto& [name, vm] : vms) vm.forward({.are_all_suspect = true});
  }

  // False if the VM is not one of these.
  [[nodiscard]] bool tell(const std::string& name, RemoteNews news) const {
    const auto found = vms.find(name);
    if (found == vms.end()) return false;
    if (!news.query || news.query->tenant == found->second.tenant) found->second.forward(std::move(news));
    return true;
  }

  std::map<std::string, Vm> vms;
};

}  // namespace nearwire::fleet
