// Which VM is on which host, and what that is worth.
//
// A group is VMs among which callers choose freely, and which must stay evenly loaded. The part of two
// groups' traffic that can stay on a host is then the smaller of their shares of VMs there. Groups of one VM
// make this the partition of a graph.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace nearwire::advice {

using Id = uint32_t;
// Cores, memory and VMs. They are whole numbers so that taking back a move leaves no error.
using Resources = std::array<int64_t, 3>;

struct Problem {
  struct Vm {
    Id group;
    Id service;
    Id origin;  // the host where it is now
    Resources needs;
    bool is_pinned = false;
  };
  struct Partner {
    Id group;
    double worth;  // if all their traffic stayed local
  };
  struct Group {
    std::vector<Id> vms;
    std::vector<Partner> partners;  // in order of their groups
  };
  struct Service {
    uint32_t most_on_host;
    Id zone;
  };

  std::vector<Resources> hosts;  // their capacities
  std::vector<Vm> vms;
  std::vector<Group> groups;
  std::vector<Service> services;
  std::vector<std::vector<Id>> zones;  // sorted lists of hosts to which a service may move
};

// A host that is past a limit at the start may stay as far past it, and no further.
class Placement {
 public:
  explicit Placement(const Problem& problem);

  // The first three are for a VM that has been taken out.
  [[nodiscard]] bool is_allowed(Id vm, Id host) const;
  [[nodiscard]] bool fits(Id vm, Id host) const;
  void put(Id vm, Id host);
  void take_out(Id vm);

  // What one more VM like this would add on that host.
  [[nodiscard]] double gain(Id vm, Id host) const { return worth_of_next(vm, host, 0); }
  // What the VM adds where it is.
  [[nodiscard]] double contribution(Id vm) const { return worth_of_next(vm, host_of(vm), 1); }
  [[nodiscard]] double local_share(Id one_group, Id other_group) const;

  [[nodiscard]] Id host_of(Id vm) const { return seats_[vm].host; }
  [[nodiscard]] const std::vector<Id>& vms_on(Id host) const { return hosts_[host].vms; }

 private:
  // Small counts by id.
  class Tally {
   public:
    [[nodiscard]] uint32_t of(Id id) const;
    void add(Id id, int step);

    std::vector<Id> ids;  // sorted
    std::vector<uint32_t> counts;
  };
  struct Host {
    Resources room;
    std::vector<Id> vms{};
    Tally groups{};
    Tally services{};  // only those with a limit that can be reached
    Tally services_at_start{};
  };
  struct Seat {
    Id host;
    uint32_t position;  // among its VMs
  };

  [[nodiscard]] double worth_of_next(Id vm, Id host, uint32_t without) const;

  const Problem* problem_;
  std::vector<Host> hosts_;
  std::vector<Seat> seats_;
  std::vector<double> share_of_one_;  // by group
  std::vector<bool> is_limited_;      // by service
};

}  // namespace nearwire::advice
