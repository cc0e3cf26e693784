// Keeps the loader out of the program's sight. The kernel takes the loader for the program, so calls that
// name the process's own `exe` or `auxv` in /proc are given the program's.
#pragma once

#include <optional>
#include <span>

#include "guest/guest.hpp"

namespace nearwire::front {

// `program` is an open descriptor.
void start_disguise(int program, std::span<const std::byte> auxiliary_vector);

bool takes_path(long number);

// Gives the result of a call that would have shown the loader, and nothing for any other.
std::optional<long> disguise(const guest::Call& call);

// For a call that takes a path, once the loader has stood aside. It knows only the usual spellings of `exe`,
// and makes no call but the program's own and those of own_filter.hpp. Gives kPass for any other path.
long disguise_under_filter(const guest::Call& call);

}  // namespace nearwire::front
