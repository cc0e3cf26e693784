// The verbs `checkpoint` and `restore`. Each returns the real runtime's exit status.
#pragma once

#include "runtime/real_runtime.hpp"

namespace nearwire::runtime {

// The container departs first. It is removed afterwards with no resets, or taken back if it runs on. One that
// could not be restored is refused.
int checkpoint(Arguments& call, const RealRuntime& runtime);
// Its address is fenced until its sockets are back. It is then registered as the VM that it was, if it
// `is_wanted` on this host.
int restore(Arguments& call, const RealRuntime& runtime, bool is_wanted);

}  // namespace nearwire::runtime
