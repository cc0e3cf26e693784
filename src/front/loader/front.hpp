// The raw front end: what becomes of each redirected system call.
#pragma once

namespace nearwire::raw {

// Once, before any code is redirected.
void choose_system_calls();

// Whether the front end needs to see this system call.
bool wanted(long number);

}  // namespace nearwire::raw
