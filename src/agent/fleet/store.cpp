#include "agent/fleet/store.hpp"

#include <fcntl.h>

#include <sstream>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"

namespace nearwire::fleet {
namespace {

constexpr int kFormat = 1;
constexpr size_t kSlack = 1024;  // records
constexpr Time kOrigin{};        // of the steady clock, which lasts as long as the boot

}  // namespace

Store::Store(const std::filesystem::path& folder, uint64_t boot)
    : path_(folder / "fleet.records"),
      suspects_path_(folder / "fleet.doubts"),
      header_(fmt::format("nearwire-fleet {} {:016x}\n", kFormat, boot)) {}

std::string Store::read(const std::filesystem::path& path) const {
  const std::string bytes = std::filesystem::exists(path) ? base::read_file(path) : "";
  return bytes.starts_with(header_) ? bytes.substr(header_.size()) : "";
}

std::vector<Record> Store::load() const {
  return decode_records(read(path_), kOrigin);
}

std::vector<Detector::Suspect> Store::load_suspects() const try {
  std::istringstream lines(read(suspects_path_));
  std::vector<Detector::Suspect> suspects;
  std::string host;
  Time::rep asked = 0;
  for (bool nearly = false; lines >> host >> asked >> nearly;) {
    suspects.push_back({Endpoint::parse(host), Time(asked), nearly});
  }
  return suspects;
} catch (const std::exception& error) {
  log::warning("fleet_suspects_not_read", {{"error", error.what()}});
  return {};
}

void Store::save_suspects(const std::vector<Detector::Suspect>& hosts) try {
  if (std::exchange(suspects_, hosts) == hosts) return;
  std::string lines = header_;
  for (const auto& [host, asked, nearly] : hosts)
    lines += fmt::format("{} {} {:d}\n", host.text(), asked.count(), nearly);
  base::replace_file(suspects_path_, lines);
} catch (const std::exception& error) {
  log::warning("fleet_suspects_not_stored", {{"error", error.what()}});
}

void Store::save(const std::vector<Record>& changed, const Directory& directory) try {
  appended_ += changed.size();
  if (!file_ || appended_ > 2 * directory.size() + kSlack) {
    const auto all = directory.select([](const Record&) { return true; });
    base::replace_file(path_, header_ + encode_records(all, kOrigin));
    file_ = base::open_file(path_, O_WRONLY | O_APPEND);
    appended_ = all.size();
    return;
  }
  const std::string bytes = encode_records(changed, kOrigin);
  if (write(file_.get(), bytes.data(), bytes.size()) != static_cast<ssize_t>(bytes.size())) {
    base::fail_errno("cannot write {}", path_.native());
  }
} catch (const std::exception& error) {
  file_.reset();
  log::warning("fleet_records_not_stored", {{"error", error.what()}});
}

}  // namespace nearwire::fleet
