// The other programs that these commands run. None goes through a shell.
#pragma once

#include <string>
#include <vector>

namespace nearwire::libvirt {

using Words = std::vector<std::string>;

// Asks this host's libvirt. Returns what virsh prints, or throws its complaint.
std::string virsh(const Words& words, const std::string& input = {});

// For a long job. virsh prints to this program's own output, and the job is aborted when this program gets
// SIGINT or SIGTERM. Throws if it fails. Call `hold_interruptions` first.
void virsh_job(const std::string& verb, const std::string& domain, Words words);
void hold_interruptions();

// A unified diff.
std::string difference(const std::string& before, const std::string& after);

}  // namespace nearwire::libvirt
