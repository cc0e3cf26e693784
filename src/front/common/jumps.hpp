// Judges the indirect jumps of a function that has a site.
//
// A jump leads to a marked landing if it uses an address just as the file names or stores it, or a case of a
// table that is read. Any other may lead anywhere in its function. So the burden lies on each jump: the
// function counts as safe only if all of them are accounted for.
#pragma once

#include "front/common/instruction.hpp"
#include "front/common/sites.hpp"

namespace nearwire::front {

// Calls `visit(offset, instruction)` for all of a function's parts.
template <typename Visit>
void for_each_instruction(Code code, const Function& function, Visit visit) {
  for (const Stretch& part : function.parts) {
    for (uint32_t at = part.begin; at < part.end;) {
      // Some linkers pad with zeros, and an odd number of them would put the listing out of step.
      const Instruction next = decode(&code[at], code.data() + code.size());
      if (next.length != 0) visit(at, next);
      at += std::max<uint32_t>(next.length, 1);
      const bool ends = next.flow == Instruction::Flow::kJump || next.flow == Instruction::Flow::kReturn;
      while (ends && at < part.end && code[at] == 0) ++at;
    }
  }
}

bool may_jump_anywhere(Code code, const FileImage& file, Function function);

}  // namespace nearwire::front
