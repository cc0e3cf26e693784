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

// For a call that takes a path, under a seccomp filter of the program's. It knows only /proc/self/exe, and
// makes no call but the program's own. Gives kPass for any other path.
long disguise_without_calls(const guest::Call& call) asm("nearwire_disguise_without_calls");

}  // namespace nearwire::front
