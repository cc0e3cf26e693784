// What observers have lately said of the hosts that are silent or late, on its way to the whole fleet. It is
// pure.
//
// Each host passes the fresh alarms on to a few others in each round, in one datagram each. So all have an
// alarm within two or three rounds, and none gets more datagrams for the fleet being large or many hosts
// failing. An alarm dies out when nobody renews it.
#pragma once

#include <map>
#include <vector>

#include "agent/fleet/record.hpp"

namespace nearwire::fleet {

class Alarms {
 public:
  // True if it is news. An alarm's own echo is not, though it has gained its time in transit.
  bool merge(const HostAlarm& alarm, Time now);
  void drop_old(Time now);
  [[nodiscard]] const HostAlarm* find(uint64_t place) const;
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  // This round's, one for each addressee.
  std::vector<std::vector<HostAlarm>> take_lists(Time now);

 private:
  struct Entry {
    HostAlarm alarm;
    Time learned;

    size_t passed = 0;  // times, since its host last fell silent or came back
  };

  std::map<uint64_t, Entry> entries_;
};

}  // namespace nearwire::fleet
