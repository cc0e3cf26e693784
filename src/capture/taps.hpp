// The reader's side of the taps (protocol/wire/tap.hpp) of all processes in some network namespaces.
#pragma once

#include <sys/types.h>

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "base/descriptor.hpp"
#include "sockets/flow.hpp"

namespace nearwire::capture {

// A read or a write, or a part of one.
struct Transfer {
  uint64_t counter;  // as in wire::TapRecord
  ino_t netns;
  uint64_t cookie;
  sockets::Flow flow;
  bool is_write;
  bool has_dialled;
  uint32_t dropped_before;  // bytes of this socket and direction, since the last Transfer
  uint32_t length;
  std::string bytes;  // all of them or none
  uint64_t rank = 0;  // its place among all processes' transfers
};

class Taps {
 public:
  struct Filter {
    uint16_t port = 0;  // of either end, or 0 for all
    bool skips_bytes = false;
  };
  struct Figures {
    size_t processes = 0;  // under Nearwire, at the last search
    size_t taken = 0;      // the most that had another reader at one time
    size_t lapses = 0;     // taps that ended because this reader was held up
    uint64_t dropped_bytes = 0;
  };

  // On return, each process that was found records from its next call on. A thread looks for new ones.
  Taps(std::set<ino_t> namespaces, Filter filter);
  ~Taps();

  // What has been recorded since the last call, in the order of time.
  std::vector<Transfer> take();
  // Searches for the last time. A `take` then has everything that was recorded before this call.
  void stop_searching();
  Figures figures();

 private:
  struct Attached;

  void search();
  // False if the tap is not ours to read.
  bool attach(ino_t netns, ino_t inode, base::Descriptor file, Figures& found);
  void drain(Attached& tap, std::vector<Transfer>& transfers);

  const std::set<ino_t> namespaces_;
  const Filter filter_;
  std::mutex lock_;
  std::map<ino_t, std::unique_ptr<Attached>> taps_;
  Figures figures_;
  std::jthread searcher_;
};

// Turns readings of the time-stamp counter into nanoseconds since 1970. It gets more exact as it ages.
class CounterClock {
 public:
  CounterClock() : first_(read()), latest_(first_) {}

  // Call it before each batch.
  void calibrate() { latest_ = read(); }
  [[nodiscard]] int64_t time_of(uint64_t counter) const;

 private:
  struct Reading {
    uint64_t counter;
    int64_t steady;
    int64_t wall;
  };
  static Reading read();

  Reading first_;
  Reading latest_;
};

}  // namespace nearwire::capture
