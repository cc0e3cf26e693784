// The running totals of the host and of each VM that has been on it. They live in a mapped file, so that
// adding costs nothing and a killed agent loses nothing.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>

#include "agent/channels/mapped_file.hpp"

namespace nearwire::agent {

inline constexpr size_t kLongestName = 127;

struct Figures {
  uint64_t shm_bytes = 0;
  uint64_t tcp_bytes = 0;
  uint64_t paired_connections = 0;
};

class RunningTotals {
 public:
  // Starts from zero unless the file holds a totals of this version.
  explicit RunningTotals(int file);

  void add_bytes(const std::string& vm, uint64_t on_rings, uint64_t on_tcp);
  void add_pairing(const std::string& one_vm, const std::string& other_vm);

  [[nodiscard]] const Figures& host() const { return book_->host; }
  [[nodiscard]] std::map<std::string, Figures> vms() const;

 private:
  struct Account {
    std::array<char, kLongestName + 1> vm;
    uint64_t last_use;  // by Book::uses. When the book is full, the stalest account makes way
    Figures figures;
  };
  struct Book {
    uint64_t version;
    uint64_t uses;
    Figures host;
    std::array<Account, 4096> accounts;
  };

  Figures& account(const std::string& vm);

  MappedFile<Book> book_;
  std::map<std::string, Account*> index_;
};

}  // namespace nearwire::agent
