#include "front/loader/own_filter.hpp"

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/prctl.h>
#include <linux/seccomp.h>

#include <csignal>
#include <span>

#include "front/common/system.hpp"

namespace nearwire::front {
namespace {

volatile bool may_probe = true;
volatile bool may_ask_for_id = true;
long last_id;

template <typename T>
bool can_read(const T* object) {
  return may_probe && page_can_be_read(object) &&
         page_can_be_read(reinterpret_cast<const char*>(object + 1) - 1);
}

bool holds(const sock_filter& test, uint32_t value) {
  switch (BPF_OP(test.code)) {
    case BPF_JEQ:
      return value == test.k;
    case BPF_JGT:
      return value > test.k;
    case BPF_JGE:
      return value >= test.k;
    default:
      return (value & test.k) != 0;
  }
}

// False also if the filter looks at the call's arguments or address, or computes with more than a mask.
bool allows(std::span<const sock_filter> filter, uint32_t number) {
  uint32_t value = 0;
  for (size_t at = 0; at < filter.size(); ++at) {
    const sock_filter& step = filter[at];
    if (step.code == (BPF_LD | BPF_ABS) && step.k <= offsetof(seccomp_data, arch)) {
      value = step.k == offsetof(seccomp_data, nr) ? number : AUDIT_ARCH_X86_64;
    } else if (step.code == (BPF_ALU | BPF_AND)) {
      value &= step.k;
    } else if (step.code == BPF_JMP) {
      at += step.k;
    } else if (BPF_CLASS(step.code) == BPF_JMP && BPF_SRC(step.code) == BPF_K) {
      at += holds(step, value) ? step.jt : step.jf;
    } else {
      return step.code == BPF_RET && (step.k & SECCOMP_RET_ACTION_FULL) == SECCOMP_RET_ALLOW;
    }
  }
  return false;
}

// Empty in strict mode, for Syscall User Dispatch, and if it is not known to be readable.
std::span<const sock_filter> filter_of(const guest::Call& call) {
  const bool has_none =
      call.number == SYS_prctl
          ? static_cast<int>(call.arg[0]) != PR_SET_SECCOMP || call.arg[1] == SECCOMP_MODE_STRICT
          : static_cast<uint32_t>(call.arg[0]) == SECCOMP_SET_MODE_STRICT;
  const auto* program = guest::pointer<const sock_fprog>(call.arg[2]);
  if (has_none || !can_read(program) || program->len == 0) return {};
  const std::span filter(program->filter, program->len);
  for (size_t at = 0; at < filter.size(); at += kPage / sizeof(sock_filter)) {
    if (!can_read(&filter[at])) return {};
  }
  return can_read(&filter.back()) ? filter : std::span<sock_filter>();
}

}  // namespace

void note_filter(const guest::Call& call) {
  last_id = own_process_id();
  const std::span filter = filter_of(call);
  if (!allows(filter, SYS_rt_sigprocmask)) may_probe = false;
  if (!allows(filter, SYS_getpid)) may_ask_for_id = false;
}

// The kernel reads the new mask before it finds that the operation is none.
bool page_can_be_read(const void* address) {
  constexpr int kNoOperation = -1;
  const uintptr_t page = page_down(reinterpret_cast<uintptr_t>(address));
  return page != 0 &&
         (!may_probe || sys(SYS_rt_sigprocmask, kNoOperation, page, nullptr, sizeof(uint64_t)) != -EFAULT);
}

bool try_to_overwrite(void* address) {
  return !may_probe || sys(SYS_rt_sigprocmask, SIG_BLOCK, nullptr, address, sizeof(uint64_t)) != -EFAULT;
}

long own_process_id() {
  return may_ask_for_id ? sys(SYS_getpid) : last_id;
}

}  // namespace nearwire::front
