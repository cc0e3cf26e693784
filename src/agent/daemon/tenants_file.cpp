#include "agent/daemon/tenants_file.hpp"

#include <fcntl.h>

#include <span>

#include "agent/daemon/subjects.hpp"
#include "agent/fleet/message.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"
#include "base/standstill.hpp"
#include "control/places.hpp"

namespace nearwire::agent {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr char kHashRow[] = "tenants_file";  // of its text, when an agent last read or wrote it

bool is_machines(const fs::path& state_folder) {
  return (state_folder / "").lexically_normal() == fs::path(control::kMachineStateFolder) / "";
}

void sync(const fs::path& path) {
  base::check(fsync(base::open_file(path, O_RDONLY).get()), "cannot write {}", path.native());
}

// Release 0.5.0 finds no "boot" in it. So it refuses the file, and does not take it for an empty one.
std::string text_with(const std::string& declarations) {
  return fmt::format(R"({{"boot_id":{},"tenants":[{}]}})", json(control::boot_id()).dump(), declarations);
}

std::string text_in(const fs::path& file) {
  return exists(file) ? base::read_file(file) : "";
}

void write_synced(const fs::path& file, const std::string& text) {
  if (text == text_with("") && !exists(file)) return;
  create_directories(file.parent_path());
  const fs::path draft = file.native() + ".unsynced";
  base::replace_file(draft, {text}, S_IRUSR | S_IWUSR);
  sync(draft);
  rename(draft, file);
  sync(file.parent_path());
}

// Of release 0.5.0.
struct Grant {
  std::string name;
  std::string tenant;
  std::vector<std::string> holders;  // if it is a container's
  std::string given;                 // the tenant that the container would have had
  bool has_stopped = false;
  int64_t noted = 0;  // on the steady clock
  bool is_hosts = false;
  std::set<std::string> aliases;  // the container's other names
  int64_t stamp = 0;              // a Declaration's serial
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Grant, name, tenant, holders, given, has_stopped, noted,
                                                is_hosts, aliases, stamp)

// A grant does not say which of its containers were sidecars. So one with a chosen id keeps the tenant if it
// was alone or gave the VM its name. If none did, the tenant of each is unknown.
void convert_container(Grant grant, std::vector<Declaration>& into) {
  if (!grant.name.empty()) grant.aliases.insert(grant.name);
  for (const std::string& name : grant.aliases) into.push_back({subject::kContainer + name, grant.tenant});
  const auto is_runtimes = [](const std::string& holder) { return holder.find(':') != std::string::npos; };
  if (std::ranges::any_of(grant.holders, is_runtimes)) std::erase_if(grant.holders, std::not_fn(is_runtimes));
  std::set<std::string> all;
  std::set<std::string> certain;
  for (const std::string& holder : grant.holders) {
    const std::string id = *all.insert(subject::of_holder(holder)).first;
    if (subject::is_unique(id) || grant.aliases.contains(id.substr(id.rfind(':') + 1))) certain.insert(id);
  }
  for (const std::string& id : certain.empty() ? all : certain)
    into.push_back({id, grant.tenant, !certain.empty() || all.size() == 1});
}

}  // namespace

std::vector<Declaration> declarations_of_grants(const std::vector<json>& grants) {
  std::vector<Grant> oldest_first(grants.begin(), grants.end());
  std::ranges::sort(oldest_first, {}, &Grant::noted);
  std::vector<Declaration> declarations;
  for (const Grant& grant : oldest_first) {
    const size_t first = declarations.size();
    if (grant.is_hosts) {
      declarations.push_back({subject::kHost, grant.tenant, true});
    } else if (grant.holders.empty()) {
      declarations.push_back({subject::kVm + grant.name, grant.tenant, !grant.has_stopped});
    } else if (!grant.name.empty() || grant.tenant != grant.given) {
      convert_container(grant, declarations);
    } else {  // a replica, which replaces no namesake
      for (const std::string& holder : grant.holders) {
        const std::string id = subject::of_holder(holder);
        if (subject::is_unique(id)) declarations.push_back({id, grant.tenant});
      }
    }
    for (Declaration& each : std::span(declarations).subspan(first)) each.serial = grant.stamp;
  }
  return declarations;
}

// The machine's tenant is new at each boot.
std::vector<Declaration> declarations_in(const json& document) {
  const bool is_converted = document.contains("tenants");
  auto declarations = is_converted ? document["tenants"].get<std::vector<Declaration>>()
                                   : declarations_of_grants(document.value("grants", std::vector<json>()));
  const std::string then =
      control::machines_tenant(document.at(document.contains("boot") ? "boot" : "boot_id"));
  for (Declaration& each : declarations) {
    if (each.tenant == then) each.tenant = control::machines_tenant();
  }
  return declarations;
}

TenantsFile::TenantsFile(asio::io_context& loop, const fs::path& state_folder, RecordTable& records)
    : loop_(loop),
      file_((is_machines(state_folder) ? "/var/lib/nearwire" : state_folder) / "tenants.json"),
      records_(records),
      jobs_(loop) {}

bool TenantsFile::load() try {
  if (!exists(file_)) return false;
  const std::string text = base::read_file(file_);
  for (const Declaration& each : declarations_in(json::parse(text)))
    records_.put(RecordTable::key_of(each), each);
  disk_->own_texts = {text};
  note_text(text);
  return true;
} catch (const json::exception& error) {
  base::fail("{} is damaged: restore it, or delete it and declare each tenant again ({})", file_.native(),
             error.what());
}

// What the file says counts, and the table keeps what it does not name. Only of an earlier release's file is
// it unknown whether it lags or has been restored, so there the later declaration counts.
void TenantsFile::merge_changes() try {
  disk_->own_texts = {text_of_table()};  // which the last worker may yet be writing
  auto reading = base::try_without_stalling(std::bind(text_in, file_));
  const std::string text = base::is_ready(reading) ? reading.get() : "";
  if (text.empty()) return;
  const std::vector<Declaration> filed = declarations_in(json::parse(text));
  disk_->own_texts.insert(text);
  const base::Table::Rows& rows = records_.table().rows();
  const bool has_hash = rows.contains(kHashRow);
  if (has_hash && rows.at(kHashRow) == std::to_string(fleet::hash_of(text))) return;
  size_t changes = 0;
  for (const Declaration& each : filed) {
    const std::string key = RecordTable::key_of(each);
    const json known = rows.contains(key) ? json::parse(rows.at(key)) : json::object();
    if (known == json(each) || (!has_hash && known.value("serial", int64_t{-1}) >= each.serial)) continue;
    records_.put(key, each);
    ++changes;
  }
  note_text(text);
  if (changes != 0) log::info("tenants_restored", {{"file", file_.native()}, {"declarations", changes}});
} catch (const std::exception& error) {
  log::warning("state_ignored", {{"error", fmt::format("{}: {}", file_.native(), error.what())}});
}

std::string TenantsFile::text_of_table() const {
  const base::Table::Rows& rows = records_.table().rows();
  std::string declarations;
  for (auto row = rows.lower_bound(RecordTable::kTenants);
       row != rows.end() && row->first.starts_with(RecordTable::kTenants); ++row)
    declarations += (declarations.empty() ? "" : ",") + row->second;
  return text_with(declarations);
}

void TenantsFile::note_text(const std::string& text) {
  records_.put(kHashRow, fleet::hash_of(text));
}

void TenantsFile::save() {
  if (!has_news() && (is_saving_ || !has_failed_)) return;
  wanted_ = text_of_table();
  is_saving_ = true;
  const uint64_t number = ++disk_->latest;
  auto job = [file = file_, text = wanted_, disk = disk_, number] {
    if (number != disk->latest) return false;
    if (const std::string found = text_in(file); !found.empty() && !disk->own_texts.contains(found))
      base::fail(
          "{} has been replaced: run `nearwire agent reload` to take it in, or delete it if it is damaged",
          file.native());
    disk->own_texts.insert(text);
    write_synced(file, text);
    disk->own_texts = {text};
    return true;
  };
  jobs_.add(std::move(job), [this, text = wanted_, number](std::future<bool> has_written) {
    std::string failure;
    try {
      if (has_written.get()) note_text(text);
    } catch (const std::runtime_error& error) {
      failure = error.what();
    }
    if (number != disk_->latest) return;
    if (!failure.empty() && !has_failed_) log::warning("tenants_not_saved", {{"error", failure}});
    is_saving_ = false;
    has_failed_ = !failure.empty();
    tell_waiters(failure);
  });
}

void TenantsFile::save(Clock::duration limit, Outcome tell) {
  save();
  if (!is_saving_) return tell("");
  const auto waiter = waiters_.emplace_back(
      std::make_shared<Waiter>(Waiter{asio::steady_timer(loop_, limit), std::move(tell)}));
  waiter->limit.async_wait([this, same = std::weak_ptr(waiter)](std::error_code) {
    if (const auto late = same.lock(); late && std::erase(waiters_, late) != 0)
      late->tell(fmt::format("the disk of {} has stalled", file_.native()));
  });
}

void TenantsFile::await_saving(std::chrono::milliseconds limit) {
  jobs_.await_idle(limit);
  tell_waiters("the agent is ending");
}

void TenantsFile::tell_waiters(const std::string& failure) {
  for (const auto& waiter : std::exchange(waiters_, {})) waiter->tell(failure);
}

}  // namespace nearwire::agent
