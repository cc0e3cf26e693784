// Keeps the loader out of the program's sight. The kernel takes the loader for the program, so calls that
// name /proc/self/exe are pointed at the program's file.
#pragma once

#include "guest/guest.hpp"

namespace nearwire::front {

// `program` is an open descriptor.
void start_disguise(int program);

bool takes_path(long number);

// If the call names that path, points it at the right file and returns true.
bool correct_path(guest::Call& call);
long make_corrected(const guest::Call& call);

}  // namespace nearwire::front
