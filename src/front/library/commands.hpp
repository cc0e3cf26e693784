// Programs that libc executes by calls of its own, in a process where those are not redirected. They can get
// the library only by its path.
#pragma once

#include <spawn.h>

namespace nearwire::front {

// Whether these may make a socket the child's standard error.
bool may_copy_socket_to_errors(const posix_spawn_file_actions_t* actions);

// Calls `system`, `popen` or `wordexp`. `environ` names the library meanwhile, if the shell may have it.
using ShellStarter = long (*)(long, long, long);
long start_shell(ShellStarter start, long first, long second, long third);

}  // namespace nearwire::front
