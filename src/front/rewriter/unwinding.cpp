#include "front/rewriter/unwinding.hpp"

#include "front/common/instruction.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/sys/kernel.hpp"

namespace nearwire::front {
namespace {

using Flow = Instruction::Flow;

constexpr int kMostSteps = 256;

template <typename T>
bool pop(Activation& activation, T& into) {
  activation.stack += sizeof(long);
  return guest::copy_from_outside(static_cast<void*>(&into), guest::pointer<long>(activation.stack) - 1,
                                  sizeof(long));
}

// Does to rsp and rbp what the instruction would. False if that is not known.
bool follow_stack(Activation& activation, const Instruction& instruction, const uint8_t* bytes) {
  const auto is = [bytes](uint8_t opcode, uint8_t operands) {
    return bytes[0] == 0x48 && bytes[1] == opcode && bytes[2] == operands;
  };
  const uint8_t opcode = bytes[bytes[0] == 0x41 ? 1 : 0];
  if (bytes[0] == 0xc9) activation.stack = activation.base;  // leave
  if (bytes[0] == 0xc9 || bytes[0] == 0x5d) return pop(activation, activation.base);
  if ((opcode & 0xf0) == 0x50) {  // push or pop
    activation.stack += opcode < 0x58 ? -8 : 8;
  } else if (is(0x83, 0xc4) || is(0x81, 0xc4)) {  // add to rsp
    activation.stack += instruction.immediate;
  } else if (is(0x83, 0xec) || is(0x81, 0xec)) {  // sub from it
    activation.stack -= instruction.immediate;
  } else if (is(0x8d, 0x65)) {  // lea from rbp
    activation.stack = activation.base + static_cast<int8_t>(bytes[3]);
  } else if (opcode == 0xff) {  // an indirect call passes, and a jump does not
    return (bytes[bytes[0] == 0x41 ? 2 : 1] & 0x38) < 0x20;
  } else {
    return instruction.effect == Instruction::Effect::kNone || instruction.destination != kRsp;
  }
  return true;
}

}  // namespace

// No branch is taken, since each way leaves the function with the same stack.
bool step_out(Activation& activation) {
  for (int step = 0; step < kMostSteps; ++step) {
    uint8_t bytes[kLongestInstruction];
    if (!guest::copy_from_outside(bytes, activation.next, sizeof bytes)) return false;
    const Instruction next = decode(bytes, bytes + sizeof bytes);
    if (next.flow == Flow::kReturn) return pop(activation, activation.next);
    if (next.length == 0 || !follow_stack(activation, next, bytes)) return false;
    activation.next += next.length + (next.flow == Flow::kJump ? next.immediate : 0);
  }
  return false;
}

}  // namespace nearwire::front
