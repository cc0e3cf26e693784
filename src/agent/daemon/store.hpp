// The one place for the agent's live state: its records, its totals and the fleet's files.
// It is a folder under /run/nearwire/live, and so in memory, and it outlives the supervisor. The
// state folder only links to it, so neither a slow disk nor an old copy there can harm it.
//
// Release 0.4.0 kept its records as one document, in the state folder and with the supervisor. One that it
// wrote since the store was last opened replaces the store. The agent exports such a document in the
// background. It is read only by that release, or if the store has been lost.
#pragma once

#include <asio/steady_timer.hpp>
#include <atomic>
#include <filesystem>
#include <map>

#include "agent/broker/records.hpp"
#include "agent/common/errands.hpp"
#include "agent/common/running_totals.hpp"
#include "agent/daemon/tenants_file.hpp"
#include "agent/daemon/tether.hpp"

namespace nearwire::agent {

class Store {
 public:
  // A new supervisor's store starts empty if the state folder has been emptied. `totals_file` is filled if it
  // is empty. `published` are files for the state folder, by name.
  Store(asio::io_context& loop, const Briefing& briefing, int totals_file,
        std::map<std::string, std::string> published);

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  RecordTable& records() { return records_; }
  // What it had if it has just been emptied.
  [[nodiscard]] const Records& forgotten() const { return forgotten_; }

  // Has the link and the published files written, for a state folder that may lack them.
  void publish();
  // Has the records exported, if they have changed.
  void export_changes();
  // Calls `done` once the records are safe for an agent that has only the state folder. So it waits for the
  // export if that folder is on another mount than the store, unless its disk has stalled or fails.
  // It first waits for any new declaration to be synced, and passes on why that has failed. That wait is
  // longer for a command that `only_declares`.
  void when_stored(bool only_declares, TenantsFile::Outcome done);
  // Tries again whatever has failed. Call it now and then.
  void repair();
  // Stores what has changed in the totals, for the next supervisor.
  void copy(RunningTotals& totals);

  // For a worker that ends. Returns the document, and has it written to the state folder if `is_last`.
  nlohmann::json close(bool is_last);

 private:
  void take_over(const Briefing& briefing);
  void recall_tenants(bool has_new_supervisor);
  void when_exported(std::function<void()> done);
  void begin_export();
  void end_waits(uint64_t up_to_version = UINT64_MAX);

  std::filesystem::path state_folder_;
  std::map<std::string, std::string> published_;
  std::filesystem::path folder_;
  Records forgotten_;
  base::Descriptor lock_;
  base::Descriptor totals_;  // their copy, unless that lacks a change
  RecordTable records_;
  TenantsFile tenants_file_;
  int64_t opened_;  // on the steady clock
  asio::steady_timer export_pause_;
  asio::steady_timer stall_;                                // expires if an export takes too long
  std::multimap<uint64_t, std::function<void()>> waiting_;  // by the table's version
  bool is_exporting_ = false;
  bool is_worth_waiting_ = true;
  std::optional<uint64_t> exported_;  // the table's version
  Errands disk_;                      // all work in the state folder
  std::shared_ptr<std::atomic<bool>> is_unpublished_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace nearwire::agent
