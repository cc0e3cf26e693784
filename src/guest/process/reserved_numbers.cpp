#include "guest/process/reserved_numbers.hpp"

#include <algorithm>

#include "guest/sys/descriptors.hpp"

namespace nearwire::guest {
namespace {

// Both change under process_lock.
Atomic<uint32_t> claims;
Atomic<long> known_limit;

constexpr long kMargin = 32;  // for what other threads take meanwhile

// A low free number may be the last, in a program that has chosen high ones.
bool is_near_limit(long lowest_free) {
  if (claims.load() == 0) return false;
  const long near = known_limit.load() - kMargin - claims.load();
  return lowest_free >= near || (highest_programs_descriptor() >= near && has_program_reached(near));
}

template <typename Visit>
void for_each_claim(Visit visit) {
  for (Thread* thread = claims.load() != 0 ? newest_thread() : nullptr; thread != nullptr;
       thread = thread->older) {
    if (thread->waits.claims_number) visit(thread->waits);
  }
}

void reserve_for_all() {
  for_each_claim([](WaitState& state) {
    if (state.reserved_number < 0) state.reserved_number = take_free_number(known_limit.load());
  });
}

bool end_claim_of(WaitState& state) {
  if (!std::exchange(state.claims_number, false)) return false;
  claims.fetch_sub(1);
  const bool had_number = state.reserved_number >= 0;
  close_private(state.reserved_number);
  return had_number;
}

// The claim comes first, so that a thread which takes a number after this look sees it.
bool begin_claim(int reserved) {
  WaitState& own = front::this_thread().waits;
  own.claims_number = true;
  own.reserved_number = reserved;
  known_limit.store(soft_limit());
  claims.fetch_add(1);
  const long lowest_free = lowest_free_number();
  if (lowest_free >= 0 && is_near_limit(lowest_free)) reserve_for_all();
  return lowest_free != -EMFILE;
}

}  // namespace

bool has_been_near_limit() {
  return highest_programs_descriptor() + kMargin >= soft_limit();
}

bool claim_number() {
  const Locked locked(process_lock);
  return front::this_thread().waits.claims_number || begin_claim(-1) || end_claim();
}

void reserve_if_near_limit(long lowest_free) {
  if (!is_near_limit(lowest_free)) return;
  review_reserved_numbers();  // another process may have raised the limit
  const Locked locked(process_lock);
  if (is_near_limit(lowest_free)) reserve_for_all();
}

void review_reserved_numbers() {
  if (claims.load() == 0) return;
  const Locked locked(process_lock);
  if (const long limit = soft_limit(); known_limit.exchange(limit) < limit)
    for_each_claim([](WaitState& state) { close_private(state.reserved_number); });
}

void claim_number_again(bool at_once) {
  begin_claim(at_once ? take_free_number(0) : -1);
}

bool end_claim() {
  return end_claim_of(front::this_thread().waits);
}

void give_up_reserved_number(int descriptor) {
  for_each_claim([descriptor](WaitState& state) {
    if (state.reserved_number != descriptor) return;
    int old = std::exchange(state.reserved_number, take_free_number(0));
    close_private(old);
  });
}

void forget_claims() {
  for_each_claim(end_claim_of);
}

}  // namespace nearwire::guest
