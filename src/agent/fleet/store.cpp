#include "agent/fleet/store.hpp"

#include <fmt/format.h>

#include <sstream>

#include "base/files.hpp"
#include "base/log.hpp"
#include "base/standstill.hpp"

namespace nearwire::fleet {
namespace {

constexpr int kFormat = 1;
enum File : size_t { kWhole, kRecent, kDepartures, kDoubts, kPulse };  // the last is only in memory
constexpr std::array kNames{"fleet.records", "fleet.recent", "fleet.departures", "fleet.doubts"};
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

Store::Store(std::filesystem::path folder, uint64_t boot, int memfd)
    : folder_(std::move(folder)),
      header_(fmt::format("nearwire-fleet {} {:016x}\n", kFormat, boot)),
      memory_(memfd) {}

Store::Contents Store::load() const {
  Contents all{decode_records(read(kWhole), kOrigin), decode_records(read(kDepartures), kOrigin),
               parse_suspects(read(kDoubts))};
  std::ranges::copy(decode_records(read(kRecent), kOrigin), std::back_inserter(all.records));
  return all;
}

void Store::save_pulse(Time now) const {
  memory_.write(kPulse, std::to_string(now.count()));
}

Time Store::last_pulse() const {
  const std::optional<std::string> text = memory_.read(kPulse);
  return text ? Time(std::stoll(*text)) : kNever;
}

std::string Store::read(size_t file) const {
  std::optional<std::string> bytes = memory_.read(file);
  if (!bytes) {
    auto on_disk = base::try_without_stalling(
        [path = folder_ / kNames.at(file)] { return exists(path) ? base::read_file(path) : ""; });
    bytes = base::is_ready(on_disk) ? on_disk.get() : "";
  }
  return bytes->starts_with(header_) ? bytes->substr(header_.size()) : "";
}

void Store::write(size_t file, const std::string& body) {
  std::string bytes = header_ + body;
  memory_.write(file, bytes);
  writer_.replace_file(folder_ / kNames.at(file), std::move(bytes));
}

void Store::save(const std::vector<AddressRecord>& changed, const Directory& directory) {
  if (changed.empty()) return;
  recent_.insert(recent_.end(), changed.begin(), changed.end());
  while (recent_.size() > kMostRecent) recent_.pop_front();
  if (changed.size() < changes_until_whole_) {
    changes_until_whole_ -= changed.size();
  } else {
    changes_until_whole_ = kChangesBetweenWholes;
    write(kWhole, encode_records(directory.everything(), kOrigin));
  }
  write(kRecent, encode_records({recent_.begin(), recent_.end()}, kOrigin));
}

void Store::save_departures(const std::vector<AddressRecord>& records) {
  const std::string bytes = encode_records(records, kOrigin);
  if (std::exchange(departures_, bytes) != bytes) write(kDepartures, bytes);
}

void Store::save_suspects(const std::vector<Detector::Suspect>& hosts) {
  if (std::exchange(suspects_, hosts) == hosts) return;
  std::string lines;
  for (const auto& [host, asked, nearly] : hosts)
    lines += fmt::format("{} {} {:d}\n", host.text(), asked.count(), nearly);
  write(kDoubts, lines);
}

}  // namespace nearwire::fleet
