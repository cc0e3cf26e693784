#include "agent/fleet/store.hpp"

#include <fmt/format.h>

#include <sstream>

#include "base/files.hpp"
#include "base/log.hpp"
#include "base/standstill.hpp"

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

std::vector<Detector::Suspect> parse_suspects(const std::string& text) try {
  std::istringstream lines(text);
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

}  // namespace

Store::Store(std::filesystem::path folder, uint64_t boot)
    : folder_(std::move(folder)), header_(fmt::format("nearwire-fleet {} {:016x}\n", kFormat, boot)) {}

Store::Contents Store::load() const {
  auto contents = base::try_without_stalling([folder = folder_, header = header_] {
    // What follows the header, or nothing if the file is not of this boot and format.
    const auto read = [&](const char* name) {
      const std::string bytes = std::filesystem::exists(folder / name) ? base::read_file(folder / name) : "";
      return bytes.starts_with(header) ? bytes.substr(header.size()) : "";
    };
    Contents all{decode_records(read(kWhole), kOrigin), decode_records(read(kDepartures), kOrigin),
                 parse_suspects(read(kDoubts))};
    std::ranges::copy(decode_records(read(kRecent), kOrigin), std::back_inserter(all.records));
    return all;
  });
  if (base::is_ready(contents)) return contents.get();
  log::warning("state_ignored", {{"error", "the fleet's files are on a disk that has stalled"}});
  return {};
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

void Store::save_departures(const std::vector<AddressRecord>& records) {
  const std::string bytes = encode_records(records, kOrigin);
  if (std::exchange(departures_, bytes) != bytes)
    writer_.replace_file(folder_ / kDepartures, header_ + bytes);
}

void Store::save_suspects(const std::vector<Detector::Suspect>& hosts) {
  if (std::exchange(suspects_, hosts) == hosts) return;
  std::string lines = header_;
  for (const auto& [host, asked, nearly] : hosts)
    lines += fmt::format("{} {} {:d}\n", host.text(), asked.count(), nearly);
  writer_.replace_file(folder_ / kDoubts, std::move(lines));
}

}  // namespace nearwire::fleet
