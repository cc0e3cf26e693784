#pragma once

#include "lab/lab.hpp"

namespace nearwire::lab {

// Departs the VM, cuts its link, and has CRIU dump its programs and restore them. They come back with their
// process ids, new sockets and memory of their own. If a dump fails, those that were dumped are restored.
void dump_and_restore(const Lab& lab, Vm vm, Host from, Host to);

}  // namespace nearwire::lab
