#pragma once

#include <rapidcheck.h>

#include <ostream>
#include <vector>

#include "sequences/step.hpp"

namespace nearwire::differential {

enum class Mix {
  kTraffic,
  kEndings,  // far more of the steps that end a connection's time on rings, so that they meet one another
  kFocused,  // each sequence has only a few kinds of step, so that those meet in every order
};

// Random steps for both ends. They shrink towards fewer steps, fewer bytes and the plainest call.
rc::Gen<std::vector<Step>> sequences(Mix mix);

// Sequences that once showed a difference, and that chance makes only once in tens of thousands.
std::vector<std::vector<Step>> rare_sequences();

// One sequence, as a word for the shell.
struct Replay {
  bool ipv6;
  std::vector<Step> steps;
};
std::string to_text(const Replay& replay);
Replay from_text(std::string text);

std::ostream& operator<<(std::ostream& out, const Step& step);

}  // namespace nearwire::differential
