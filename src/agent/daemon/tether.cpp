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

void to_json(nlohmann::json& document, const Briefing& briefing) {
  document = {{"invocation", briefing.invocation},
              {"settings", briefing.settings},
              {"records", briefing.records},
              {"restarts", briefing.restarts}};
  if (!briefing.settings.has_probe_seconds) document["settings"].erase("probe_seconds");
}

void from_json(const nlohmann::json& document, Briefing& briefing) {
  briefing = {document.value("invocation", Invocation()), document.value("settings", Settings()),
              document.value("records", ""), document.value("restarts", uint64_t{0})};
}

base::Descriptor file_of(const std::string& text) {
  base::Descriptor file(base::check(memfd_create("agent-records", MFD_CLOEXEC), "cannot make a memfd"));
  base::write_file(path_of(file), text);
  return file;
}

std::string text_in(const base::Descriptor& file) {
  return base::read_file(path_of(file));
}

}  // namespace nearwire::agent
