// Declarations (tenants.hpp) must outlast a reboot, which empties /run. So their store is one synced file,
// and the table's rows are its copy. The machine's own agent has it in /var/lib/nearwire, and any other in
// its state folder.
#pragma once

#include <asio/steady_timer.hpp>
#include <atomic>

#include "agent/broker/records.hpp"
#include "agent/common/errands.hpp"
#include "agent/common/scheduling.hpp"

namespace nearwire::agent {

// What release 0.5.0 stored in their place. A later one in the list replaces an earlier one.
std::vector<Declaration> declarations_of_grants(const std::vector<nlohmann::json>& grants);
// Those of the file or of exported records, of this release or of 0.5.0, as they count in this boot.
std::vector<Declaration> declarations_in(const nlohmann::json& document);

class TenantsFile {
 public:
  using Outcome = std::function<void(const std::string& failure)>;

  TenantsFile(asio::io_context& loop, const std::filesystem::path& state_folder, RecordTable& records);

  // Fills a table that is empty. False if there is no file. Throws if it is damaged, since any VM's tenant is
  // then in doubt.
  bool load();
  // For a table that an earlier worker has left: takes in a file that somebody else has changed since.
  void merge_changes();

  [[nodiscard]] bool has_news() const { return text_of_table() != wanted_; }
  // Has the table's declarations written in the background, unless the file has them already.
  void save();
  // The same, and tells how it went within the limit.
  void save(Clock::duration limit, Outcome tell);
  // For a worker that ends.
  void await_saving(std::chrono::milliseconds limit);

 private:
  // For the jobs alone, once the first has been added.
  struct Disk {
    std::set<std::string> own_texts;  // any other in the file is the operator's, and is not overwritten
    std::atomic<uint64_t> latest;     // an earlier job has nothing to do
  };
  struct Waiter {
    asio::steady_timer limit;
    Outcome tell;
  };

  [[nodiscard]] std::string text_of_table() const;
  void note_text(const std::string& text);
  void tell_waiters(const std::string& failure);

  asio::io_context& loop_;
  std::filesystem::path file_;
  RecordTable& records_;
  std::shared_ptr<Disk> disk_ = std::make_shared<Disk>();
  std::string wanted_;
  bool is_saving_ = false;
  bool has_failed_ = false;
  std::vector<std::shared_ptr<Waiter>> waiters_;
  Errands jobs_;
};

}  // namespace nearwire::agent
