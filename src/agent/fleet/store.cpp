#include "agent/fleet/store.hpp"

#include <fmt/format.h>

#include <sstream>

#include "base/files.hpp"
#include "base/log.hpp"

namespace nearwire::fleet {
namespace {

constexpr int kFormat = 1;
constexpr char kWhole[] = "fleet.records";
constexpr char kRecent[] = "fleet.recent";
constexpr char kDepartures[] = "fleet.departures";
constexpr char kDoubts[] = "fleet.doubts";
// The recent changes reach back past the last whole directory, which may not have been written yet.
constexpr size_t kChangesBetweenWholes = 256;
constexpr size_t kMostRecent = 2 * kChangesBetweenWholes;
constexpr Time kOrigin{};  // of the steady clock, which lasts as long as the boot

}  // namespace

Store::Store(std::filesystem::path folder, uint64_t boot)
    : folder_(std::move(folder)), header_(fmt::format("nearwire-fleet {} {:016x}\n", kFormat, boot)) {}

std::string Store::read(const char* name) const {
  const std::string bytes = std::filesystem::exists(folder_ / name) ? base::read_file(folder_ / name) : "";
  return bytes.starts_with(header_) ? bytes.substr(header_.size()) : "";
}

std::vector<AddressRecord> Store::load() const {
  std::vector<AddressRecord> records = decode_records(read(kWhole), kOrigin);
  std::ranges::copy(decode_records(read(kRecent), kOrigin), std::back_inserter(records));
  return records;
}

void Store::save(const std::vector<AddressRecord>& changed, const Directory& directory) {
  if (changed.empty()) return;
  recent_.insert(recent_.end(), changed.begin(), changed.end());
  while (recent_.size() > kMostRecent) recent_.pop_front();
  if (changed.size() < changes_until_whole_) {
    changes_until_whole_ -= changed.size();
  } else {
    changes_until_whole_ = kChangesBetweenWholes;
    writer_.replace_file(folder_ / kWhole, header_ + encode_records(directory.everything(), kOrigin));
  }
  writer_.replace_file(folder_ / kRecent,
                       header_ + encode_records({recent_.begin(), recent_.end()}, kOrigin));
}

std::vector<AddressRecord> Store::load_departures() const {
  return decode_records(read(kDepartures), kOrigin);
}

void Store::save_departures(const std::vector<AddressRecord>& records) {
  const std::string bytes = encode_records(records, kOrigin);
  if (std::exchange(departures_, bytes) != bytes)
    writer_.replace_file(folder_ / kDepartures, header_ + bytes);
}

std::vector<Detector::Suspect> Store::load_suspects() const try {
  std::istringstream lines(read(kDoubts));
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

void Store::save_suspects(const std::vector<Detector::Suspect>& hosts) {
  if (std::exchange(suspects_, hosts) == hosts) return;
  std::string lines = header_;
  for (const auto& [host, asked, nearly] : hosts)
    lines += fmt::format("{} {} {:d}\n", host.text(), asked.count(), nearly);
  writer_.replace_file(folder_ / kDoubts, std::move(lines));
}

}  // namespace nearwire::fleet
