#include "agent/fleet/store.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <sstream>
#include <tuple>

#include "agent/fleet/transport.hpp"
#include "base/files.hpp"
#include "base/log.hpp"
#include "base/standstill.hpp"

namespace nearwire::fleet {
namespace {

constexpr int kFormat = 1;
enum File : size_t { kWhole, kRecent, kDepartures, kDoubts, kPulse };
constexpr std::array kNames{"fleet.records", "fleet.recent", "fleet.departures", "fleet.doubts",
                            "fleet.pulse"};
constexpr Time kBetweenWrittenPulses = 900ms;
// The recent changes reach back past the last whole directory, which may not have been written yet.
constexpr size_t kChangesBetweenWholes = 256;
constexpr size_t kMostRecent = 2 * kChangesBetweenWholes;
constexpr std::string_view kProbed = "last probed";
constexpr Time kOrigin{};  // of the steady clock, which lasts as long as the boot

std::vector<Detector::Suspect> parse_suspects(const std::string& text) try {
  std::istringstream lines(text);
  std::vector<Detector::Suspect> suspects;
  std::string host;
  Time::rep asked = 0;
  for (bool nearly = false; lines >> host >> asked >> nearly;) {
    suspects.push_back({Endpoint::parse(host), Time(asked), nearly});
  }
  // Release 0.3.0 stops reading at the last line, and writes none such.
  if (const size_t last_line = text.find(kProbed); last_line != std::string::npos) {
    std::istringstream times(text.substr(last_line + kProbed.size()));
    for (Detector::Suspect& suspect : suspects) {
      if (Time::rep probed = 0; times >> probed) suspect.probed = Time(probed);
    }
  }
  return suspects;
} catch (const std::exception& error) {
  log::warning("fleet_suspects_not_read", {{"error", error.what()}});
  return {};
}

// A copy that has kept its original's times was made after it was last written.
bool is_copy(const std::filesystem::path& path) {
  constexpr unsigned kTimes = STATX_BTIME | STATX_MTIME;
  struct statx file {};
  return statx(AT_FDCWD, path.c_str(), 0, kTimes, &file) == 0 && (file.stx_mask & kTimes) == kTimes &&
         std::tie(file.stx_btime.tv_sec, file.stx_btime.tv_nsec) >
             std::tie(file.stx_mtime.tv_sec, file.stx_mtime.tv_nsec);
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

void Store::save_pulse(Time now) {
  pulse_ = now;
  memory_.write(kPulse, std::to_string(now.count()));
  if (now - written_pulse_.load() >= kBetweenWrittenPulses) write_pulse(now);
}

void Store::write_pulse(Time now) {
  written_pulse_ = now;
  writer_.replace_file(folder_ / kNames[kPulse],
                       fmt::format("{}{} {}\n", header_, now.count(), time(nullptr)));
}

// The VMs that a backup names may have been registered anew since. A restored file has a later time of change
// than it says, unless its whole folder was moved back.
Time Store::last_pulse_on_disk() const {
  auto pulse = base::try_without_stalling([path = folder_ / kNames[kPulse], header = header_] {
    struct stat file {};
    const std::string bytes = stat(path.c_str(), &file) == 0 ? base::read_file(path) : "";
    std::istringstream fields(bytes.starts_with(header) ? bytes.substr(header.size()) : "");
    Time::rep steady = 0;
    time_t written = 0;
    return fields >> steady >> written && file.st_ctime <= written + 1 && !is_copy(path) ? Time(steady)
                                                                                         : kNever;
  });
  return base::is_ready(pulse) ? pulse.get() : kNever;
}

bool Store::flush(Time limit) {
  if (const Time now = steady_now(); now - pulse_.load() < kBetweenWrittenPulses) write_pulse(now);
  return writer_.await_idle(limit);
}

Time Store::last_pulse() const {
  const std::optional<std::string> text = memory_.read(kPulse);
  return text ? Time(std::stoll(*text)) : last_pulse_on_disk();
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
  std::string last_line(kProbed);
  for (const auto& [host, asked, nearly, probed] : hosts) {
    lines += fmt::format("{} {} {:d}\n", host.text(), asked.count(), nearly);
    last_line += fmt::format(" {}", probed.count());
  }
  write(kDoubts, hosts.empty() ? "" : lines + last_line + '\n');
}

}  // namespace nearwire::fleet
