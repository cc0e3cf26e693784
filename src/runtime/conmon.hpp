// Podman tells a container's name only to conmon, the process that calls the runtime and then watches the
// container.
#pragma once

#include <sys/types.h>

#include <fstream>
#include <string>

namespace nearwire::runtime {

// Empty unless the process is a conmon.
inline std::string name_from_conmon(pid_t process) {
  std::ifstream words("/proc/" + std::to_string(process) + "/cmdline");
  std::string word;
  if (!std::getline(words, word, '\0') || !word.ends_with("conmon")) return "";
  while (std::getline(words, word, '\0')) {
    if (word == "-n" || word == "--name") return std::getline(words, word, '\0') ? word : "";
  }
  return "";
}

}  // namespace nearwire::runtime
