// The guest's own descriptors cannot be closed by the program. One that closes what /proc/self/fd lists until
// nothing is left, as glibc's closefrom may, would go on for ever. So once it has tried to close one, they
// are left out of that listing. The loader's `program_file` always is, since even a program with no socket
// has that.
#pragma once

#include "guest/sys/call.hpp"

namespace nearwire::guest {

void before_program_closes(int descriptor);

// Stands in for getdents64, or gives kPass.
long list_folder(const Call& call);

}  // namespace nearwire::guest
