#include "front/rewriter/generated_code.hpp"

#include <sys/personality.h>
#include <sys/shm.h>

#include <algorithm>
#include <utility>

#include "front/common/system.hpp"
#include "front/rewriter/generators.hpp"
#include "guest/socket/guard.hpp"
#include "guest/sys/fault_signals.hpp"

namespace nearwire::front {
namespace {

// Some compilers make all their code executable again after each change, and would wait for each search.
constexpr size_t kMostSearched = 4UL << 20;

volatile bool is_settled;
volatile bool is_unsafe;

// The kernel's hook does not turn back every call, so it excuses no code of an unknown program's.
Coverage coverage_of_large() {
  if (!has_hidden_generator() || !guest::rely_on_backstop()) return Coverage::kPart;
  guest::expect_unseen_calls();
  return Coverage::kAll;
}

Coverage coverage_of_borrowed() {
  return !borrows_code_memory() || guest::rely_on_backstop() ? Coverage::kAll : Coverage::kPart;
}

// A file's mapping may reach past its end, where it has no bytes yet.
bool is_searchable(Code code) {
  if (code.size() > kMostSearched) return false;
  for (size_t at = 0; at < code.size(); at += kPage) {
    if (uint8_t byte = 0; !guest::copy_from_outside(&byte, &code[at], 1)) return false;
  }
  return true;
}

void settle(Coverage coverage) {
  if (coverage == Coverage::kAll || is_settled) return;
  is_unsafe = true;
  settle_for(coverage);
  if (!this_thread().in_vfork) is_settled = true;
}

bool asks_for_code(const guest::Call& call) {
  if (call.number == SYS_shmat) return (call.arg[2] & SHM_EXEC) != 0;
  return (call.number == SYS_mmap || call.number == SYS_mprotect || call.number == SYS_pkey_mprotect) &&
         (call.arg[2] & PROT_EXEC) != 0;
}

bool asks_for_writable_code(const guest::Call& call) {
  constexpr int kOnlyAsks = -1;
  if (call.number == SYS_personality)
    return static_cast<int>(call.arg[0]) != kOnlyAsks && (call.arg[0] & READ_IMPLIES_EXEC) != 0;
  return asks_for_code(call) && (call.number == SYS_shmat || (call.arg[2] & PROT_WRITE) != 0 ||
                                 (call.number == SYS_mmap && (call.arg[3] & MAP_TYPE) != MAP_PRIVATE));
}

// A stack's only code is the trampolines of nested functions. glibc maps a thread's stack, and at once
// protects it.
bool is_for_stack(const guest::Call& call) {
  const bool maps_stack = call.number == SYS_mmap && (call.arg[3] & MAP_STACK) != 0;
  const bool follows_mapping = std::exchange(this_thread().has_mapped_stack, maps_stack);
  return maps_stack ||
         (call.number == SYS_mprotect && (follows_mapping || (call.arg[2] & PROT_GROWSDOWN) != 0));
}

}  // namespace

bool minds_generated_code() {
  return !is_settled;
}

bool has_unsafe_generated_code() {
  return is_unsafe;
}

JudgingMapping::JudgingMapping(const guest::Call& call, const Activation& wrapper)
    : may_load_file_(asks_for_code(call)) {
  const bool is_exempt = is_for_stack(call);
  this_thread().maps_for_generator = asks_for_code(call) && is_called_by_generator(wrapper);
  if (this_thread().maps_for_generator) guest::expect_unseen_calls();
  if (!is_exempt && asks_for_writable_code(call)) meet_unsearchable_code();
}

JudgingMapping::~JudgingMapping() {
  this_thread().maps_for_generator = false;
  if (may_load_file_ && !is_settled) settle(coverage_of_borrowed());
}

void meet_unsearchable_code() {
  if (!is_settled && !this_thread().maps_for_generator) settle(Coverage::kPart);
}

void meet_generated_code(Code code) {
  if (is_settled || this_thread().maps_for_generator) return;
  settle(is_searchable(code) ? coverage_if_unchanged(code) : Coverage::kPart);
}

void EarlierCode::add(const MapsLine& line) {
  const bool is_writable = (line.protection & PROT_WRITE) != 0;
  const bool may_change =
      line.is_shared ||
      (!line.path.empty() && !ElfFile(OpenFile(line.path.data()).descriptor()).has_our_format());
  is_writable_ |= is_writable;
  if (!may_change && !is_writable && line.pages().size() > kMostSearched) {
    is_large_ = true;
    return;
  }
  const bool is_searched = !may_change && (line.protection & PROT_READ) != 0 && is_searchable(line.pages());
  if (is_searched) found_ = std::max(found_, coverage_if_unchanged(line.pages()));
  is_unsearchable_ |= !is_searched || (is_writable && !is_generators_heap(line.pages()));
}

Coverage EarlierCode::coverage() const {
  const bool is_unknown = is_unsearchable_ || (is_writable_ && !has_generator());
  Coverage coverage =
      std::max({is_unknown ? Coverage::kPart : Coverage::kAll, found_, coverage_of_borrowed()});
  if (is_large_ && coverage == Coverage::kAll) coverage = coverage_of_large();
  if (is_writable_) guest::expect_unseen_calls();
  if (coverage != Coverage::kAll) is_unsafe = true;
  return coverage;
}

}  // namespace nearwire::front
