#include "agent/daemon/tether.hpp"

#include <sys/mman.h>

#include "base/error.hpp"
#include "base/files.hpp"

namespace nearwire::agent {
namespace {

std::string path_of(const base::Descriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

}  // namespace

base::Descriptor file_of(const std::string& text) {
  base::Descriptor file(base::check(memfd_create("agent-records", MFD_CLOEXEC), "cannot make a memfd"));
  base::write_file(path_of(file), text);
  return file;
}

std::string text_in(const base::Descriptor& file) {
  return base::read_file(path_of(file));
}

}  // namespace nearwire::agent
