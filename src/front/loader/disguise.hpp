// Keeps the loader out of the program's sight. The kernel takes the loader for the program, so calls that
// name /proc/self/exe are pointed at the program's file.
#pragma once

#include "guest/guest.hpp"

namespace nearwire::front {

// `program` is an open descriptor.
void start_disguise(int program);

bool takes_path(long number);

// For a call that takes a path: whether that is /proc/self/exe, or another name for it.
bool names_own_file(const guest::Call& call);
long make_on_own_file(guest::Call call);

}  // namespace nearwire::front
