#pragma once

#include <sys/resource.h>

namespace nearwire::cli {

inline void raise_limit_on_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace nearwire::cli
