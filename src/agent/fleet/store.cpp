#include "agent/fleet/store.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <iterator>
#include <sstream>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"

namespace nearwire::fleet {
namespace {

constexpr int kFormat = 1;
constexpr const char* kLog = "fleet.log";
constexpr const char* kNextLog = "fleet.log.new";
constexpr const char* kDoubts = "fleet.doubts";
constexpr const char* kHost = "fleet.host";
constexpr const char* kLastPulse = "fleet.pulse";
constexpr const char* kUnplugged = "fleet.unplugged";
constexpr std::array kOlderRecords{"fleet.records", "fleet.recent"};
constexpr const char* kOlderDepartures = "fleet.departures";  // where a missing VM is given as dead

constexpr size_t kSlice = 1024;  // dossiers
constexpr size_t kSlack = 64 << 10;
constexpr std::string_view kProbed = "last probed";
constexpr Time kOrigin{};  // of the steady clock, which lasts as long as the boot

std::vector<Membership::Suspect> parse_suspects(const std::string& text) try {
  std::istringstream lines(text);
  std::vector<Membership::Suspect> suspects;
  std::string host;
  Time::rep asked = 0;
  for (bool nearly = false; lines >> host >> asked >> nearly;) {
    suspects.push_back({Endpoint::parse(host), Time(asked), nearly});
  }
  if (const size_t last_line = text.find(kProbed); last_line != std::string::npos) {
    std::istringstream times(text.substr(last_line + kProbed.size()));
    for (Membership::Suspect& suspect : suspects) {
      if (Time::rep probed = 0; times >> probed) suspect.probed = Time(probed);
    }
  }
  return suspects;
} catch (const std::exception& error) {
  log::warning("fleet_suspects_not_read", {{"error", error.what()}});
  return {};
}

size_t record_size() {
  return encode_records({AddressRecord()}, kOrigin).size();
}

struct stat facts_of(const base::Descriptor& file) {
  struct stat facts {};
  base::check(fstat(file.get(), &facts), "cannot look at {}", kLog);
  return facts;
}

void append(const base::Descriptor& file, std::string_view bytes) {
  while (!bytes.empty())
    bytes.remove_prefix(base::check(write(file.get(), bytes.data(), bytes.size()), "cannot write {}", kLog));
}

// So that the log can grow until its next rewriting, even if the file system fills. It may be full already.
void reserve_room(const base::Descriptor& log) {
  const off_t size = facts_of(log).st_size;
  std::ignore = fallocate(log.get(), FALLOC_FL_KEEP_SIZE, size, size + static_cast<off_t>(kSlack));
}

}  // namespace

Store::Store(std::filesystem::path folder, uint64_t boot)
    : folder_(std::move(folder)), header_(fmt::format("nearwire-fleet {} {:016x}\n", kFormat, boot)) {}

Store::Contents Store::load() const {
  Contents all{decode_records(read(kLog), kOrigin), parse_suspects(read(kDoubts)), std::nullopt};
  for (const char* name : kOlderRecords)
    std::ranges::copy(decode_records(read(name), kOrigin), std::back_inserter(all.records));
  for (AddressRecord notice : decode_records(read(kOlderDepartures), kOrigin)) {
    notice.stage = notice.fate == VmFate::kDead ? Stage::kMissing : Stage::kDeparted;
    notice.fate = VmFate::kRunning;
    all.records.push_back(notice);
  }
  if (const std::string raw = read(kHost); raw.size() == sizeof(Address))
    all.address = Address::from(AF_INET6, raw.data());
  return all;
}

void Store::save(const std::vector<AddressRecord>& changed, const Directory& directory, Time now) try {
  if (next_look_ == kNever) open_log();
  if (state_ != State::kRewriting && now >= next_look_) {
    next_look_ = now + kBetweenLooksAtLog;
    if (needs_rewriting(directory)) begin_rewriting();
  }
  const std::string bytes = encode_records(changed, kOrigin);
  if (log_) append(log_, bytes);
  if (state_ != State::kRewriting) return;
  append(next_log_, bytes);
  copy_slice(directory);
} catch (const std::exception& error) {
  if (!std::exchange(has_warned_, true)) log::warning("fleet_not_stored", {{"error", error.what()}});
  state_ = State::kFailed;
  next_look_ = now + kBetweenLooksAtLog;
  log_.reset();
  next_log_.reset();
  unlink((folder_ / kNextLog).c_str());
}

// A killed agent may have left a part of a record.
void Store::open_log() {
  base::Descriptor file(open((folder_ / kLog).c_str(), O_RDWR | O_APPEND | O_CLOEXEC));
  std::string header(header_.size(), '\0');
  if (!file || ::read(file.get(), header.data(), header.size()) < 0 || header != header_) return;
  const size_t size = facts_of(file).st_size;
  base::check(ftruncate(file.get(), static_cast<off_t>(size - (size - header.size()) % record_size())),
              "cannot cut {}", kLog);
  log_ = std::move(file);
  reserve_room(log_);
}

bool Store::needs_rewriting(const Directory& directory) const {
  if (!log_) return true;
  const struct stat facts = facts_of(log_);
  const size_t least = std::max(rewritten_, directory.size() * record_size());
  return facts.st_nlink == 0 || static_cast<size_t>(facts.st_size) > 2 * least + kSlack;
}

void Store::begin_rewriting() {
  next_log_ = base::open_file(folder_ / kNextLog, O_WRONLY | O_CREAT | O_TRUNC | O_APPEND);
  append(next_log_, header_);
  next_slice_ = {};
  state_ = State::kRewriting;
}

void Store::copy_slice(const Directory& directory) {
  std::vector<AddressRecord> records;
  const auto copy = [&](const Directory::Dossier& known) {
    known.add_records(records);
    if (known.delivers) records.push_back(known.notice());
  };
  const auto rest = directory.visit(copy, next_slice_, kSlice);
  append(next_log_, encode_records(records, kOrigin));
  next_slice_ = rest.value_or(AddressKey());
  if (rest) return;
  std::filesystem::rename(folder_ / kNextLog, folder_ / kLog);
  log_ = std::move(next_log_);
  reserve_room(log_);
  rewritten_ = facts_of(log_).st_size;
  state_ = State::kAppending;
  has_warned_ = false;
  for (const char* name : {kOlderRecords[0], kOlderRecords[1], kOlderDepartures})
    unlink((folder_ / name).c_str());
}

void Store::save_suspects(const std::vector<Membership::Suspect>& hosts) {
  if (suspects_ == hosts) return;
  std::string lines;
  std::string last_line(kProbed);
  for (const auto& [host, asked, nearly, probed] : hosts) {
    lines += fmt::format("{} {} {:d}\n", host.text(), asked.count(), nearly);
    last_line += fmt::format(" {}", probed.count());
  }
  if (write(kDoubts, hosts.empty() ? "" : lines + last_line + '\n')) suspects_ = hosts;
}

void Store::save_address(const Address& address) const {
  write(kHost, {address.bytes.begin(), address.bytes.end()});
}

void Store::save_unplugged(const std::set<uint64_t>& vms) {
  if (vms != unplugged_ && write(kUnplugged, fmt::format("{}", fmt::join(vms, " ")))) unplugged_ = vms;
}

std::set<uint64_t> Store::last_unplugged() const {
  std::istringstream numbers(read(kUnplugged));
  return {std::istream_iterator<uint64_t>(numbers), {}};
}

void Store::save_pulse(Time now) const {
  write(kLastPulse, std::to_string(now.count()));
}

Time Store::last_pulse() const {
  Time::rep pulse = 0;
  return std::istringstream(read(kLastPulse)) >> pulse ? Time(pulse) : kNever;
}

std::string Store::read(const char* name) const {
  std::string bytes = exists(folder_ / name) ? base::read_file(folder_ / name) : "";
  bytes.erase(0, bytes.starts_with(header_) ? header_.size() : bytes.size());
  return bytes;
}

// The log's failure, which has the same cause, is reported.
bool Store::write(const char* name, const std::string& body) const try {
  base::replace_file(folder_ / name, {header_, body});
  return true;
} catch (const std::exception&) {
  return false;
}

}  // namespace nearwire::fleet
