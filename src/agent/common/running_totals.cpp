#include "agent/common/running_totals.hpp"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace nearwire::agent {
namespace {

constexpr uint64_t kFirstVersion = 0x4e574c4544470001;
constexpr uint64_t kTotalsVersion = 0x4e574c4544470002;

}  // namespace

RunningTotals::RunningTotals(int file) {
  uint64_t version = 0;
  std::unique_ptr<FirstBook> first;
  if (pread(file, &version, sizeof version, 0) < 0 || version != kTotalsVersion) {
    if (version == kFirstVersion) {
      first = std::make_unique<FirstBook>();
      base::check(pread(file, first.get(), sizeof *first, 0), "cannot read the totals");
    }
    base::check(ftruncate(file, 0), "cannot clear the totals");
  }
  base::check(ftruncate(file, sizeof(Book)), "cannot size the totals");
  book_ = map_file<Book>(file);
  if (!book_) base::fail_errno("cannot map the totals");
  if (first) take_over(*first);
  book_->version = kTotalsVersion;
  for (Account& entry : book_->accounts) {
    entry.vm.back() = 0;
    if (entry.vm.front() == 0 || !index_.emplace(entry.vm.data(), &entry).second) break;
  }
}

void RunningTotals::take_over(const FirstBook& first) {
  const auto widen = [](const auto& counts) { return Figures{counts[0], counts[1], counts[2]}; };
  book_->uses = first.uses;
  book_->host = widen(first.host);
  Account* next = book_->accounts.data();
  for (const auto& entry : first.accounts) {
    if (entry.vm.front() == 0) break;
    *next++ = {entry.vm, entry.last_use, widen(entry.figures)};
  }
}

Figures& RunningTotals::account(const std::string& vm) {
  auto found = index_.find(vm);
  if (found == index_.end()) {
    auto& accounts = book_->accounts;
    Account* entry = accounts.data() + index_.size();
    if (index_.size() == accounts.size()) {
      entry = std::ranges::min_element(accounts, {}, &Account::last_use);
      index_.erase(entry->vm.data());
    }
    *entry = {};
    vm.copy(entry->vm.data(), kLongestName);
    found = index_.emplace(vm, entry).first;
  }
  found->second->last_use = ++book_->uses;
  if (uncopied_.empty() && changed_) changed_();
  uncopied_.insert(found->second);
  return found->second->figures;
}

void RunningTotals::add_bytes(const std::string& vm, uint64_t on_rings, uint64_t on_tcp) {
  if (on_rings == 0 && on_tcp == 0) return;
  for (Figures* figures : {&book_->host, &account(vm)}) {
    figures->shm_bytes += on_rings;
    figures->tcp_bytes += on_tcp;
  }
}

Figures RunningTotals::of(const std::string& vm) const {
  const auto found = index_.find(vm);
  return found == index_.end() ? Figures() : found->second->figures;
}

void RunningTotals::add_spin(const std::string& vm, uint64_t nanoseconds) {
  if (nanoseconds == 0) return;
  for (Figures* figures : {&book_->host, &account(vm)}) figures->spin_nanoseconds += nanoseconds;
}

void RunningTotals::add_tcp_by_cause(const std::string& vm, size_t cause, uint64_t bytes) {
  if (bytes == 0) return;
  for (Figures* figures : {&book_->host, &account(vm)}) figures->tcp_bytes_by_cause.at(cause) += bytes;
}

void RunningTotals::add_pairing(const std::string& one_vm, const std::string& other_vm, uint32_t count) {
  book_->host.paired_connections += count;
  account(one_vm).paired_connections += count;
  if (other_vm != one_vm) account(other_vm).paired_connections += count;
}

std::map<std::string, Figures> RunningTotals::vms() const {
  std::map<std::string, Figures> all;
  for (const auto& [name, entry] : index_) all.emplace(name, entry->figures);
  return all;
}

bool RunningTotals::update_copy(int file, bool is_new) {
  const auto write = [&](const void* part, size_t size) {
    const off_t place = static_cast<const char*>(part) - reinterpret_cast<const char*>(book_.get());
    return std::cmp_equal(pwrite(file, part, size, place), size);
  };
  const std::set<const Account*> changed = std::exchange(uncopied_, {});
  constexpr size_t kHead = offsetof(Layout<Figures>, accounts);
  const size_t whole = kHead + index_.size() * sizeof(Account);
  if (is_new) return write(book_.get(), whole) && ftruncate(file, static_cast<off_t>(whole)) == 0;
  return write(book_.get(), kHead) &&
         std::ranges::all_of(changed, [&](const Account* each) { return write(each, sizeof *each); });
}

}  // namespace nearwire::agent
