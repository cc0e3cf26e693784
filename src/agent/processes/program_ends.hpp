// How each VM's programs have ended lately, which tells a VM that was stopped from one that was killed. The
// kernel tells only a process's parent, so this goes by what guests leave in their mailboxes.
//
// Any thread may call these.
#pragma once

#include <chrono>
#include <string>

namespace nearwire::agent {

// It has exited with status 0.
void note_program_success(const std::string& vm);
// It has been killed, has failed or has outlived its VM, or the VM has been reported as crashed.
void note_program_failure(const std::string& vm);

// Whether a program has succeeded since `since`, and none has failed. That may be up to ten minutes ago.
bool have_programs_succeeded(const std::string& vm, std::chrono::steady_clock::time_point since);

}  // namespace nearwire::agent
