// What a guest does to begin a run and to write in it, and what then becomes of the bytes.
#pragma once

#include <string>

#include "scripted_guest.hpp"

namespace nearwire::test {

// No stretch of it is like another.
std::string pattern(size_t size);

// Begins the seat's first run, and writes the bytes to its ring. Throws if the pool is too small.
void write_to_ring(const ScriptedGuest::Seat& seat, const base::Descriptor& socket, std::string_view bytes);
// Asks until the pool has so many blocks.
void grow_pool(ScriptedGuest& guest, const ScriptedGuest::Seat& seat, uint32_t blocks);

// Waits for `count` bytes from the kernel's socket, and returns all that has come.
std::string read_from_kernel(const base::Descriptor& socket, size_t count);
bool resets_on_close(const base::Descriptor& socket);

}  // namespace nearwire::test
