// Keeps the loader out of the program's sight. The kernel takes the loader for the program, so calls that
// name /proc/self/exe are pointed at the program's file. And a dynamic program would load libnearwire.so,
// with a second guest in it, so its linker is given an empty library of that name instead.
#pragma once

#include "guest/guest.hpp"

namespace nearwire::raw {

// `program` is an open descriptor, and `loader` the path that the loader was executed by.
void start_disguise(int program, const char* loader);

bool takes_path(long number);

// If the call names one of those paths, points it at the right file and returns true.
bool correct_path(guest::Call& call);
long make_corrected(const guest::Call& call);

}  // namespace nearwire::raw
