// The kernel's accept takes its number before it waits, and the guest's does not. So a threaded program that
// has been near its limit makes the kernel's. As it first comes near, the guest keeps one of the highest
// numbers for each thread that is waiting for a connection already.
#pragma once

namespace nearwire::guest {

// With no lock held.

bool has_been_near_limit();
// False if no number is free. The thread then has no claim.
bool claim_number();
// After the program has got this descriptor.
void reserve_if_near_limit(long lowest_free);
void review_reserved_numbers();  // after a change of the limit

// With process_lock.

// For a thread that has lost the kernel's number. `at_once` takes that back, if it is still the lowest free.
void claim_number_again(bool at_once);
// True if one had been kept for the thread.
bool end_claim();
// The program names this very number.
void give_up_reserved_number(int descriptor);
// In the child of a fork.
void forget_claims();

}  // namespace nearwire::guest
