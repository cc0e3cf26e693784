// The running totals of the host and of each VM that has been on it. They live in a memfd that the
// supervisor keeps, so that adding costs nothing, needs no disk, and a killed worker loses nothing. Each
// change is soon written to a copy in the store, which is where the next supervisor starts from.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>

#include "agent/common/mapped_file.hpp"
#include "sockets/traffic.hpp"

namespace nearwire::agent {

inline constexpr size_t kLongestName = 127;
inline constexpr char kTotalsFileName[] = "totals";

struct Figures {
  static constexpr size_t kMostCauses = 40;

  uint64_t shm_bytes = 0;
  uint64_t tcp_bytes = 0;  // that programs under Nearwire have written, by their own count
  uint64_t paired_connections = 0;
  // Version 1 of the file ends here.
  uint64_t spin_nanoseconds = 0;
  std::array<uint64_t, kMostCauses> tcp_bytes_by_cause{};  // of all programs, by the kernel's count
};

// How much of a namespace's TCP traffic is in the totals. It is not in their copy.
struct Progress {
  uint64_t netns_cookie = 0;  // 0: the entry is free
  sockets::TrafficReader::Counts counts;
};

class RunningTotals {
 public:
  static constexpr size_t kMostProgress = 1024;

  // Starts from zero unless the file holds totals of this version or of version 1.
  explicit RunningTotals(int file);

  void add_bytes(const std::string& vm, uint64_t on_rings, uint64_t on_tcp);
  void add_spin(const std::string& vm, uint64_t nanoseconds);
  void add_tcp_by_cause(const std::string& vm, size_t cause, uint64_t bytes);
  void add_pairing(const std::string& one_vm, const std::string& other_vm, uint32_t count = 1);

  [[nodiscard]] const Figures& host() const { return book_->host; }
  [[nodiscard]] std::map<std::string, Figures> vms() const;
  [[nodiscard]] Figures of(const std::string& vm) const;
  std::span<Progress> progress() { return book_->progress; }
  // `call` is called at the first change since `update_copy`.
  void when_changed(std::function<void()> call) { changed_ = std::move(call); }
  // Writes what has changed since the last call, or everything if `is_new`. False if that fails.
  bool update_copy(int file, bool is_new);

 private:
  template <typename Counts>
  struct Layout {
    struct Account {
      std::array<char, kLongestName + 1> vm;
      uint64_t last_use;  // by `uses`. When the book is full, the stalest account makes way
      Counts figures;
    };

    uint64_t version;
    uint64_t uses;
    Counts host;
    std::array<Account, 4096> accounts;
  };
  struct Book : Layout<Figures> {
    std::array<Progress, kMostProgress> progress;
  };
  using Account = Book::Account;
  using FirstBook = Layout<std::array<uint64_t, 3>>;

  void take_over(const FirstBook& first);
  Figures& account(const std::string& vm);

  MappedFile<Book> book_;
  std::map<std::string, Account*> index_;
  std::set<const Account*> uncopied_;
  std::function<void()> changed_;
};

}  // namespace nearwire::agent
