// Writes what the programs of one network namespace send and receive as pcapng.
#pragma once

#include <functional>

#include "capture/packets.hpp"

namespace nearwire::capture {

struct Tally {
  size_t connections;
  uint64_t bytes;
  uint64_t missing_bytes;
  size_t lapses;  // as in Taps::Figures
};

// Goes on until `is_over`, or until the reader of a pipe has gone. Throws if `file` cannot be written.
Tally capture(Taps& taps, int file, const std::function<bool()>& is_over);

}  // namespace nearwire::capture
