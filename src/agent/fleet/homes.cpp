#include "agent/fleet/homes.hpp"

#include <algorithm>

#include "agent/fleet/message.hpp"

namespace nearwire::fleet {

uint64_t Homes::place_of(const Address& address) {
  return hash_of({reinterpret_cast<const char*>(address.bytes.data()), address.bytes.size()});
}

size_t Homes::first_from(uint64_t place) const {
  return std::ranges::lower_bound(ring_, place, {}, &Home::place) - ring_.begin();
}

void Homes::set(const Endpoint& host, State state) {
  const uint64_t place = place_of(host.address);
  const auto first = std::ranges::lower_bound(ring_, place, {}, &Home::place);
  const auto end = std::ranges::upper_bound(ring_, place, {}, &Home::place);
  auto found = std::ranges::find(first, end, host, &Home::host);
  if (found == end) found = ring_.insert(end, {place, host, false});
  found->works = state == State::kWorking;
  if (state == State::kNone) ring_.erase(found);
}

std::vector<Endpoint> Homes::of(const Address& address) const {
  std::vector<Endpoint> homes;
  const size_t first = first_from(place_of(address));
  for (size_t step = 0, working = 0; step < ring_.size() && working < kCount; ++step) {
    const Home& next = ring_[(first + step) % ring_.size()];
    if (next.works || step < kCount) homes.push_back(next.host);
    if (next.works) ++working;
  }
  return homes;
}

Homes::Arc Homes::arc_of(const Endpoint& host) const {
  const uint64_t place = place_of(host.address);
  const size_t end = first_from(place) + ring_.size();
  for (size_t step = 1, working = 0; step <= ring_.size(); ++step) {
    const Home& earlier = ring_[(end - step) % ring_.size()];
    if (earlier.works && ++working == kCount) return {earlier.place, place};
  }
  return {place, place};
}

}  // namespace nearwire::fleet
