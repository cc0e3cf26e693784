// The guest's own descriptors, which it calls private. To the program's calls they are closed.
//
// They lie above the soft limit if the process has one thread and its hard limit leaves room. Otherwise they
// lie well above the numbers in use, and the guest gives them up when the program comes near.
#pragma once

#include "guest/sys/table.hpp"

namespace nearwire::guest {

// The loader's descriptor of the program's own file, or -1. It is given up with the guest's.
[[gnu::visibility("hidden")]] inline int program_file = -1;

// Changes whenever the guest makes a descriptor, even for a moment.
uint32_t private_attempts();

// For each descriptor that the program gets.
void note_programs_descriptor(long descriptor);
long highest_programs_descriptor();  // ever
bool has_program_reached(long number);
bool has_program_reached_headroom();
// Whether a program that has come this far is about to skip the guest's numbers, or has done so.
bool is_in_headroom(long descriptor);
// The same for `program_file`, and for those that were above the limit, which may have risen since.
bool is_near_program_file(long descriptor);
bool is_near_those_above_limit(long descriptor);
// False if the guest's own descriptors are sure to leave the program room for hundreds more.
bool may_be_near_limit();
// False if they are sure to leave it one. It costs a system call at most.
bool may_be_at_limit();
// Or -EMFILE. It makes a descriptor to find out.
long lowest_free_number();
long soft_limit();
// For one that the guest has just made, and will soon close or make private. Returns a close-on-exec copy far
// above the program's numbers, or less than 0.
long brief_copy(int descriptor);

// The rest need process_lock.

// Above every descriptor that has been in the table, the guest's own apart.
int descriptor_limit();
void raise_descriptor_limit(int descriptor);

// Returns a close-on-exec copy far above the numbers that the program uses, or -1 if there is no room.
int private_copy(int descriptor);
// With no room there, it takes a high number that the program could use, until the guest gives way.
int private_copy_anywhere(int descriptor);
// As `private_copy`, and closes the original. Passes a negative argument on as -1.
int make_private(long descriptor);
// Makes a private descriptor only to keep a number from the program: a high free one under `below`, or
// else the lowest. Returns -1 if there is none.
int take_free_number(long below);
// Does nothing with -1, and leaves -1.
void close_private(int& descriptor);
// Makes `program_file`, before any other.
void keep_program_file(int descriptor);
// Moves it up, if the limit allows.
void move_program_file();
// Once the guest has given way. Any descriptor that it could not give up no longer counts.
void forget_headroom();
// How many of the guest's own lie under the soft limit.
int count_private_under_limit();
// True only if the program can make that many more, up to 256.
bool has_free_numbers(size_t count);
// The lowest of the guest's own descriptors from `first` on, or -1.
int next_private(uint32_t first);

}  // namespace nearwire::guest
