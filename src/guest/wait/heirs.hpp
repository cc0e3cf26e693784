// Who holds an epoll set that has gone through exec. The kernel keeps no list, so this looks through /proc at
// the processes that have been born since.
#pragma once

#include <cstdint>
#include <optional>

namespace nearwire::guest {

// The clock by which /proc dates a birth.
uint64_t ticks_since_boot();

// Empty if that cannot be found out, or if the process has ended.
std::optional<bool> holds_set(uint32_t process, int set);

// Returns another process, born at the tick `since` or later, that holds the set or may, or 0. One that
// cannot be examined counts if `parent` is its parent, or 0. Empty if /proc does not show every process.
std::optional<uint32_t> find_heir(int set, uint64_t since, uint32_t parent);

}  // namespace nearwire::guest
