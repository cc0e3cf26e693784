#include "agent/daemon/store.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "agent/channels/lease.hpp"
#include "agent/common/running_totals.hpp"
#include "agent/common/scheduling.hpp"
#include "agent/fleet/message.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"
#include "base/standstill.hpp"
#include "control/places.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::agent {
namespace {

namespace fs = std::filesystem;
using control::boot_id;
using control::kDocumentName;
using nlohmann::json;

constexpr char kLinkName[] = "live";        // in the state folder, to the store
constexpr char kBackLinkName[] = "linked";  // in the store, to that link, once it has been made
constexpr char kRecordsName[] = "records";
// Of release 0.4.0.
constexpr int kDocumentVersion = 1;
constexpr char kSpareDocuments[] = "/run/nearwire/spare";
constexpr std::array kFleetsFiles{"fleet.records", "fleet.recent", "fleet.departures", "fleet.doubts",
                                  "fleet.pulse"};
constexpr mode_t kPrivate = S_IRUSR | S_IWUSR;
constexpr std::chrono::milliseconds kLongestExport{500};  // on a disk that has not stalled
constexpr std::chrono::milliseconds kLongestSync{4000};   // within a command's own patience

int64_t steady_now() {
  return std::chrono::steady_clock::now().time_since_epoch().count();
}

// A machine may have several hosts, each of which is a network namespace.
std::string name_for(const fs::path& state_folder) {
  return fmt::format("{}-{:016x}", sockets::cookie_of_netns(sockets::open_netns("/proc/self/ns/net").get()),
                     fleet::hash_of((state_folder / kDocumentName).lexically_normal().native()));
}

// In case /run is not emptied at a boot.
std::string boot_prefix() {
  return boot_id().substr(0, 8) + '-';
}

fs::path spare_document_of(const fs::path& state_folder) {
  return fs::path(kSpareDocuments) / (name_for(state_folder) + ".json");
}

std::string read_if_there(const fs::path& file) {
  return exists(file) ? base::read_file(file) : "";
}

// Its state folder has been emptied or deleted since it got its link. A backup may lack only the link.
bool is_disowned(const fs::path& store) {
  if (!is_symlink(store / kBackLinkName)) return false;
  const fs::path link = read_symlink(store / kBackLinkName);
  return !exists(symlink_status(link)) && !exists(link.parent_path() / kDocumentName);
}

// Returns what it had.
Records remove_if_disowned(const fs::path& store) {
  if (!is_disowned(store)) return {};
  Records records = RecordTable::read(base::Table::rows_in(store / kRecordsName));
  remove_all(store);
  return records;
}

// The lock keeps other agents from tidying it away.
base::Descriptor open_store(const fs::path& store) {
  base::make_lockable_folder(store);
  permissions(store, fs::perms::owner_all);
  base::Descriptor folder = base::open_file(store, O_RDONLY | O_DIRECTORY);
  base::check(flock(folder.get(), LOCK_SH), "cannot lock {}", store.native());
  return folder;
}

// The last worker may have died before it noticed that the file had been deleted.
fs::path with_lost_rows(const fs::path& file, const std::string& last_content) {
  try {
    if (!last_content.empty() && (!exists(file) || is_empty(file)))
      base::replace_file(file, {last_content}, kPrivate);
  } catch (const std::system_error& error) {
    log::warning("state_ignored", {{"error", error.what()}});
  }
  return file;
}

// The wait is for an agent that is between two workers, and sees other folders than this
// one.
void remove_forsaken_stores() {
  const auto long_ago = fs::file_time_type::clock::now() - std::chrono::minutes(10);
  for (const fs::path& store : fs::directory_iterator(control::kStoresFolder)) {
    try {
      const bool is_of_this_boot = store.filename().native().starts_with(boot_prefix());
      if (is_of_this_boot && (last_write_time(store) > long_ago || !is_disowned(store))) continue;
      const base::Descriptor folder = base::open_file(store, O_RDONLY | O_DIRECTORY);
      if (flock(folder.get(), LOCK_EX | LOCK_NB) == 0) remove_all(store);
    } catch (const std::system_error&) {
      // Another agent is removing it.
    }
  }
}

uint64_t mount_of(const fs::path& path) {
  struct statx file {};
  base::check(statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &file), "cannot look at {}", path.native());
  return file.stx_mnt_id;
}

int64_t opening_of(const base::Table::Rows& rows) {
  return rows.contains("opened") ? std::atoll(rows.at("opened").c_str()) : 0;
}

json document_of(const base::Table::Rows& rows, int64_t stamp) {
  json document = RecordTable::read(rows);
  document.update({{"version", kDocumentVersion}, {"boot", boot_id()}, {"saved", stamp}});
  return document;
}

// The last agent had another store if it knew the state folder by another path.
std::string document_of_other_store(const fs::path& state_folder, const fs::path& own) {
  std::error_code no_link;
  const fs::path store = read_symlink(state_folder / kLinkName, no_link);
  if (store == own || !store.filename().native().starts_with(boot_prefix())) return "";
  const base::Table::Rows rows = base::Table::rows_in(store / kRecordsName);
  return document_of(rows, opening_of(rows)).dump();
}

// Nothing unless one of them is later than `stamp`.
std::optional<Records> newest_of(const std::vector<std::string>& documents, int64_t stamp) {
  std::optional<Records> newest;
  for (const std::string& text : documents) {
    try {
      const json document = text.empty() ? json() : json::parse(text);
      if (!document.contains("version")) continue;
      if (document.at("version") != kDocumentVersion) base::fail("it is from another version");
      if (document.at("boot") != boot_id()) base::fail("it is from before the machine started");
      if (document.at("saved") <= stamp) continue;
      newest = document.get<Records>();
      stamp = document.at("saved");
    } catch (const std::exception& error) {
      log::warning("state_ignored", {{"error", error.what()}});
    }
  }
  return newest;
}

// `newest_of` has warned of a document that is damaged.
std::vector<Declaration> declarations_in_document(const fs::path& state_folder) try {
  return declarations_in(json::parse(read_if_there(state_folder / kDocumentName)));
} catch (const json::exception&) {
  return {};
}

// The fleet's files, by their paths in the store.
std::map<fs::path, std::string> other_files_in(const fs::path& state_folder) {
  std::map<fs::path, std::string> files;
  for (const std::string name : kFleetsFiles) {
    if (exists(state_folder / name)) files[name] = base::read_file(state_folder / name);
  }
  return files;
}

void link(const fs::path& name, const fs::path& target) {
  if (is_symlink(name) && read_symlink(name) == target) return;
  const fs::path draft = name.native() + ".new";
  remove(draft);
  create_symlink(target, draft);
  if (!is_symlink(name)) remove_all(name);
  rename(draft, name);
}

}  // namespace

Store::Store(asio::io_context& loop, const Briefing& briefing, int totals_file,
             std::map<std::string, std::string> published)
    : state_folder_(briefing.invocation.state_folder),
      published_(std::move(published)),
      folder_(fs::path(control::kStoresFolder) / (boot_prefix() + name_for(state_folder_))),
      forgotten_(briefing.records.empty() ? remove_if_disowned(folder_) : Records()),
      lock_(open_store(folder_)),
      records_(with_lost_rows(folder_ / kRecordsName, briefing.table)),
      tenants_file_(loop, state_folder_, records_),
      opened_(steady_now()),
      export_pause_(loop),
      stall_(loop),
      disk_(loop) {
  take_over(briefing);
  records_.table().rows().empty() ? recall_tenants(briefing.records.empty()) : tenants_file_.merge_changes();
  tenants_file_.save();
  records_.put("opened", opened_);
  if (!records_.table().rows().contains("lease_key")) records_.put("lease_key", LeaseSigner::make_key());
  if (lseek(totals_file, 0, SEEK_END) == 0) {
    const fs::path& from = exists(folder_ / kTotalsFileName) ? folder_ : state_folder_;
    base::write_file(fmt::format("/proc/self/fd/{}", totals_file), read_if_there(from / kTotalsFileName));
  }
  // Release 0.4.0 would believe them, however old they had become.
  disk_.add([folder = state_folder_, spare = spare_document_of(state_folder_)] {
    for (const char* name : kFleetsFiles) unlink((folder / name).c_str());
    unlink(spare.c_str());
  });
  publish();
  if (briefing.records.empty()) base::JobQueue().add(remove_forsaken_stores);
}

// A worker gives its supervisor the document before the disk, so only a new supervisor waits for that.
void Store::take_over(const Briefing& briefing) {
  const bool has_new_supervisor = briefing.records.empty();
  std::vector documents{briefing.records};
  if (has_new_supervisor) {
    documents = {read_if_there(state_folder_ / kDocumentName),
                 read_if_there(spare_document_of(state_folder_)),
                 document_of_other_store(state_folder_, folder_)};
  }
  const auto records = newest_of(documents, opening_of(records_.table().rows()));
  if (!records) return;
  for (const fs::path& file : fs::directory_iterator(folder_)) {
    const std::string name = file.filename();
    if (name.starts_with("fleet.") || name == kTotalsFileName) remove(file);
  }
  auto files = base::try_without_stalling(std::bind(other_files_in, state_folder_));
  try {
    if (base::is_ready(files)) {
      for (const auto& [name, content] : files.get()) base::replace_file(folder_ / name, {content}, kPrivate);
    }
  } catch (const std::system_error& error) {
    log::warning("state_ignored", {{"error", error.what()}});
  }
  records_.replace(*records);
}

// Nothing else outlasts a reboot. In a state folder of its own, an earlier release had them only in the
// document.
void Store::recall_tenants(bool has_new_supervisor) {
  if (tenants_file_.load() || !has_new_supervisor) return;
  for (const Declaration& each : declarations_in_document(state_folder_))
    records_.put(RecordTable::key_of(each), each);
}

// Unless somebody waits for it, it takes a twentieth of a core at most, however many VMs there are.
void Store::export_changes() {
  if (exported_ != records_.table().version() && !std::exchange(is_exporting_, true))
    export_pause_.async_wait([this](std::error_code) { begin_export(); });
  if (!waiting_.empty()) export_pause_.cancel();
}

// Its stamp is earlier than that of the document from `close`, which may be newer.
void Store::begin_export() {
  struct Outcome {
    Clock::duration cost;
    bool is_on_other_mount;
  };
  const uint64_t version = exported_.emplace(records_.table().version());
  auto job = [rows = records_.table().rows(), stamp = opened_ - 1, state = state_folder_, store = folder_] {
    const auto began = cpu_time();
    base::replace_file(state / kDocumentName, {document_of(rows, stamp).dump()}, kPrivate);
    return Outcome{cpu_time() - began, mount_of(state) != mount_of(store)};
  };
  stall_.expires_after(kLongestExport);
  stall_.async_wait([this](std::error_code) {
    if (stall_.expiry() > Clock::now()) return;
    is_worth_waiting_ = false;
    end_waits();
  });
  disk_.add(std::move(job), [this, version](std::future<Outcome> result) {
    stall_.expires_at(Clock::time_point::max());
    is_exporting_ = false;
    try {
      const Outcome outcome = result.get();
      is_worth_waiting_ = outcome.is_on_other_mount;
      end_waits(version);
      export_pause_.expires_after(20 * outcome.cost);
      export_changes();
    } catch (const std::system_error&) {
      export_pause_.expires_after(std::chrono::seconds(1));
      exported_.reset();
      end_waits();
    }
  });
}

void Store::when_stored(bool only_declares, TenantsFile::Outcome done) {
  if (!only_declares && !tenants_file_.has_news()) return when_exported(std::bind(std::move(done), ""));
  tenants_file_.save(only_declares ? kLongestSync : kLongestExport,
                     [this, done = std::move(done)](const std::string& failure) {
                       when_exported(std::bind(done, failure));
                     });
}

void Store::when_exported(std::function<void()> done) {
  const uint64_t version = records_.table().version();
  if (!is_worth_waiting_ || (exported_ == version && !is_exporting_)) return done();
  waiting_.emplace(version, std::move(done));
  export_changes();
}

void Store::end_waits(uint64_t up_to_version) {
  while (!waiting_.empty() && waiting_.begin()->first <= up_to_version)
    waiting_.extract(waiting_.begin()).mapped()();
}

void Store::publish() {
  exported_.reset();
  export_changes();
  disk_.add([state = state_folder_, store = folder_, files = published_, has_failed = is_unpublished_] {
    try {
      // Release 0.4.0 has left them open to all.
      for (const fs::path& folder : {state, state / control::kEnrolmentsFolderName}) {
        if (exists(folder)) base::make_lockable_folder(folder);
      }
      link(state / kLinkName, store);
      link(store / kBackLinkName, absolute(state / kLinkName));
      for (const auto& [name, text] : files) base::replace_file(state / name, text);
      *has_failed = false;
    } catch (const std::system_error& error) {
      if (!has_failed->exchange(true)) log::warning("state_not_saved", {{"error", error.what()}});
    }
  });
}

void Store::repair() {
  if (struct stat folder{}; fstat(lock_.get(), &folder) != 0 || folder.st_nlink == 0) {
    try {
      lock_ = open_store(folder_);
      *is_unpublished_ = true;
    } catch (const std::system_error& error) {
      log::debug("state_not_saved", {{"error", error.what()}});
    }
  }
  records_.table().repair();
  tenants_file_.save();
  export_changes();
  if (*is_unpublished_ && disk_.await_idle({})) publish();
}

void Store::copy(RunningTotals& totals) {
  struct stat file {};
  const bool is_new = fstat(totals_.get(), &file) != 0 || file.st_nlink == 0;
  if (is_new)
    totals_.reset(open((folder_ / kTotalsFileName).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, kPrivate));
  if (!totals.update_copy(totals_.get(), is_new)) totals_.reset();
}

json Store::close(bool is_last) {
  records_.table().repair();
  json document =
      document_of(records_.table().rows(), records_.table().failure().empty() ? opened_ : steady_now());
  if (is_last) {
    disk_.add([state = state_folder_, store = folder_, text = document.dump()] {
      base::replace_file(state / kDocumentName, {text}, kPrivate);
      base::replace_file(state / kTotalsFileName, {base::read_file(store / kTotalsFileName)}, kPrivate);
    });
  }
  tenants_file_.save();
  disk_.await_idle(std::chrono::milliseconds(is_last ? 500 : 100));
  tenants_file_.await_saving(is_last ? kLongestExport : std::chrono::milliseconds());
  end_waits();
  return document;
}

}  // namespace nearwire::agent
