// The values of the hook's maps. They outlive an upgrade, so a map whose layout changes needs a new name.
#pragma once

#include <linux/types.h>

enum {
  kMostGuardedSockets = 1 << 19,
  kMostAccounts = 1 << 14,
  // An option of getsockopt, like those of wire/backstop.h. Each attached copy of the programs notes it.
  kTrialOption = 0x4e5f,
};

// A VM's share of the entries, by the cookie of its network namespace.
struct Account {
  __s64 entries;
  __u64 has_lost_note;
};

struct Totals {
  __u64 digest;  // of the programs that are attached
  __s64 entries;
  __u64 calls_turned_back;
  __u64 calls_refused;
  __u64 takers_refused;
  struct Account common;  // for all namespaces that no agent has registered
};
