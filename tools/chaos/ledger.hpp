// A stream program's settings and bookkeeping, which are the same in whatever way it does its I/O.
#pragma once

#include <atomic>
#include <filesystem>
#include <vector>

#include "chaos/record.hpp"

namespace nearwire::chaos {

inline constexpr size_t kLargestCall = size_t{256} * 1024;
inline constexpr Time kRedialDelay = 200 * kMillisecond;

struct StreamSettings {
  std::filesystem::path record;
  Program program;
  std::vector<Endpoint> peers;  // one that is named twice is called twice as often
  unsigned calls = 6;           // 0 if there is no peer
  uint64_t seed = 1;
  double pace = 1;
};

// Exits after --help or a bad argument.
StreamSettings parse_stream_settings(int argc, char** argv);

// Enters connections in the record. For any thread.
class Ledger {
 public:
  explicit Ledger(const StreamSettings& settings)
      : settings_(settings), recorder_(settings.record, settings.program) {}

  [[nodiscard]] const StreamSettings& settings() const { return settings_; }

  // Chooses the peer and the key. The socket is bound but not yet connected, so that the record names both
  // ends before the peer can see the connection.
  End& enter_call(uint32_t local_port);
  End& enter_answer(Endpoint remote);

 private:
  StreamSettings settings_;
  Recorder recorder_;
  std::atomic<uint64_t> dialled_ = 0;
};

}  // namespace nearwire::chaos
