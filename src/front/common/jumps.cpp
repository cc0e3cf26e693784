#include "front/common/jumps.hpp"

#include <algorithm>
#include <utility>

namespace nearwire::front {
namespace {

using Effect = Instruction::Effect;
using Flow = Instruction::Flow;

// All slots of the stack count as one more register, and all other memory as another.
constexpr uint8_t kRbp = 5;
constexpr uint8_t kStack = 16;
constexpr uint8_t kMemory = 17;
constexpr uint8_t kNowhere = 18;

// What one instruction does with addresses.
struct Step {
  enum Kind : uint8_t { kOther, kName, kCopy, kLoadDistance, kAdd, kJump, kCall };

  Kind kind = kOther;
  uint8_t into = kNowhere;
  uint8_t from = kNowhere;
  uint8_t other = kNowhere;  // of a sum
  bool is_lea = false;
  bool is_indexed = false;      // a jump through a table of whole addresses
  uint64_t named = UINT64_MAX;  // as an offset in the code
};

// The operands of an instruction with a one-byte opcode.
struct Operands {
  uint8_t rex = 0;
  uint8_t opcode = 0;
  uint8_t reg = kNowhere;
  uint8_t place = kMemory;  // the other operand
  uint8_t base = kNowhere;
  uint8_t index = kNowhere;

  explicit Operands(Code bytes) {
    constexpr uint8_t kPrefixes[] = {0x26, 0x2e, 0x36, 0x3e, 0x64, 0x65, 0x66, 0x67, 0xf0, 0xf2, 0xf3};
    size_t at = 0;
    const auto next = [&]() -> uint8_t { return at < bytes.size() ? bytes[at++] : 0; };
    for (opcode = next(); std::ranges::count(kPrefixes, opcode) != 0;) opcode = next();
    if ((opcode & 0xf0) == 0x40) rex = std::exchange(opcode, next());
    const uint8_t modrm = next();
    reg = (modrm >> 3 & 7) | (rex & 4) << 1;
    const bool has_index = modrm < 0xc0 && (modrm & 7) == 4;
    const uint8_t last = has_index ? next() : modrm;
    if (modrm >= 0x40 || (last & 7) != kRbp) base = (last & 7) | (rex & 1) << 3;
    if (has_index) index = (last >> 3 & 7) | (rex & 2) << 2;
    if (index == kRsp) index = kNowhere;
    if (base == kRsp || base == kRbp) place = kStack;
    if (modrm >= 0xc0) place = base;
  }

  [[nodiscard]] bool is_wide() const { return (rex & 8) != 0; }
  [[nodiscard]] uint8_t in_opcode() const { return (opcode & 7) | (rex & 1) << 3; }
};

class Judge {
 public:
  Judge(Code code, const FileImage& file, const Function& function)
      : code_(code), file_(file), function_(function), base_(file.address_of(code.data())) {
    for_each_instruction(code, function, [this](uint32_t at, const Instruction& next) { survey(at, next); });
    for (uint32_t before = 0; before != sums_;) {
      before = sums_;
      for (uint8_t each = 0; each <= kStack; ++each) sums_ |= (sources_[each] & sums_) != 0 ? bit(each) : 0;
    }
    if (has_jump_)
      for_each_instruction(code, function,
                           [this](uint32_t at, const Instruction& next) { follow(at, next); });
  }

  [[nodiscard]] bool has_stray_jump() const { return strays_ || (has_jump_ && has_far_label_); }

 private:
  enum class Value : uint8_t { kUnknown, kPointer, kLabel, kTable, kDistance, kCase, kSum };

  static constexpr uint32_t kJoins = 8192;

  static uint32_t bit(uint8_t holder) { return 1U << holder; }

  // A retpoline is a call of an instruction that puts a register in the place of the return address.
  [[nodiscard]] uint8_t register_of_retpoline(uint64_t offset) const {
    const uint8_t* end = code_.data() + code_.size();
    if (offset >= code_.size() || code_[offset] != 0xe8) return kNowhere;
    offset += kJumpLength + decode(&code_[offset], end).immediate;
    if (offset >= code_.size() || code_.size() - offset < 5 || code_[offset + 4] != 0xc3) return kNowhere;
    const Operands store(code_.subspan(offset, 4));
    return store.opcode == 0x89 && store.base == kRsp ? store.reg : kNowhere;
  }

  // Only code that is loaded at a fixed address can name one by a constant.
  [[nodiscard]] uint64_t offset_of(int32_t constant) const {
    return file_.headers->header().e_type == ET_EXEC ? constant - base_ : UINT64_MAX;
  }

  [[nodiscard]] Step step_at(uint32_t at, const Instruction& next) const {
    const Operands has(code_.subspan(at, next.length));
    const uint64_t end = at + next.length;
    if (const uint8_t held = register_of_retpoline(next.flow == Flow::kJump ? end + next.immediate : at);
        held != kNowhere)
      return {.kind = Step::kJump, .from = held};
    // A compiler may give several ways one jump.
    if (const uint64_t target = end + next.immediate; next.flow == Flow::kJump && function_.holds(target)) {
      const Operands there(code_.subspan(target));
      if (there.opcode == 0xff && (there.reg & 7) == 4 && there.place < kStack)
        return {.kind = Step::kJump, .from = there.place};
    }
    const bool returns_next = end < code_.size() && code_[end] == 0xc3;
    const uint64_t constant = offset_of(next.immediate);
    const int group = has.reg & 7;
    switch (has.opcode) {
      case 0x01:  // add and sub
      case 0x29:
        return {Step::kAdd, has.place, has.place, has.reg};
      case 0x03:
      case 0x2b:
        return {Step::kAdd, has.reg, has.reg, has.place};
      case 0x05:
      case 0x2d:
        return {.kind = Step::kAdd, .into = kRax, .named = constant};
      case 0x81:
      case 0x83:
        if (group == 0 || group == 5) return {.kind = Step::kAdd, .into = has.place, .named = constant};
        break;
      case 0x8d:
        if (next.relative == 0) {
          const uint64_t added = next.length > 5 ? offset_of(value_at<int32_t>(code_, end - 4)) : UINT64_MAX;
          return {.kind = Step::kAdd, .into = has.reg, .from = has.base, .other = has.index, .named = added};
        }
        return {.kind = Step::kName,
                .into = has.reg,
                .is_lea = true,
                .named = end + value_at<int32_t>(code_, at + next.relative)};
      case 0xb8 ... 0xbf:
        return {.kind = Step::kName, .into = has.in_opcode(), .named = constant};
      case 0xc7:
        return {.kind = Step::kName, .into = has.place, .named = constant};
      case 0x63:
        return {Step::kLoadDistance, has.reg};
      case 0x98:
        return {Step::kLoadDistance, kRax};
      case 0x89:
        return {Step::kCopy, has.place, has.reg};
      case 0x8b:
        return {Step::kCopy, has.reg, has.place};
      case 0x50 ... 0x57:
        return {returns_next ? Step::kJump : Step::kOther, kNowhere, has.in_opcode()};
      case 0x58 ... 0x5f:
        return {Step::kOther, has.in_opcode()};
      case 0xe8:
        return {Step::kCall};
      case 0xff:
        if (group == 2) return {Step::kCall};
        if (group == 4)
          return {.kind = Step::kJump,
                  .from = has.place,
                  .is_indexed = has.base == kNowhere && has.index != kNowhere};
        break;
      default:
        break;
    }
    return {.into = next.effect > Effect::kNone ? next.destination : kNowhere};
  }

  // Code of the large model names the very instruction that does so, and adds to that.
  [[nodiscard]] bool is_label(uint64_t offset, uint32_t at) const {
    return offset == at || (function_.holds(offset) && offset != function_.parts[0].begin);
  }

  [[nodiscard]] bool is_table(const Step& step) const {
    const Code table = file_.loaded_from(base_ + step.named);
    return step.is_lea && !function_.holds(step.named) && table.size() >= sizeof(int32_t) &&
           (base_ + step.named) % sizeof(int32_t) == 0 &&
           step.named + value_at<int32_t>(table, 0) < code_.size();
  }

  // Gathers what holds whichever way the function runs.
  void survey(uint32_t at, const Instruction& next) {
    if ((next.flow == Flow::kConditional || next.flow == Flow::kJump) &&
        function_.holds(at + next.length + next.immediate)) {
      const uint32_t join = (at + next.length + next.immediate) % kJoins;
      joins_[join / 64] |= uint64_t{1} << join % 64;
    }
    const Step step = step_at(at, next);
    has_jump_ |= step.kind == Step::kJump;
    const Operands has(code_.subspan(at, next.length));
    // The larger code models name a label by its distance from an address that `lea` gives.
    if (has.is_wide() && (has.opcode & 0xf8) == 0xb8 && next.immediate != 0) wide_constant_ = next.immediate;
    if (step.is_lea) anchor_ = step.named;
    has_far_label_ |= wide_constant_ != 0 && anchor_ != 0 && is_label(anchor_ + wide_constant_, at);
    if (step.kind == Step::kAdd && has.is_wide() && step.other != kNowhere && step.from != kRsp &&
        step.into != kMemory)
      sums_ |= bit(step.into);
    if (step.kind == Step::kCopy) sources_[step.into] |= bit(step.from);
    if (step.kind != Step::kName) return;
    if (is_table(step)) {
      tables_ |= bit(step.into);
    } else if (is_label(step.named, at)) {
      has_label_ = true;
    }
  }

  // The table's address may have been taken long before, as ahead of a loop.
  [[nodiscard]] bool is_case(uint8_t distance, uint8_t table) const {
    return values_[distance] == Value::kDistance &&
           (values_[table] == Value::kTable ||
            (values_[table] == Value::kUnknown && tables_ != 0 && !has_label_));
  }

  [[nodiscard]] bool is_accounted_for(const Step& jump) const {
    // A label's address may pass through any memory. Where the bounds are a guess, it may be a neighbour's.
    const bool may_be_label = has_label_ && function_.is_exact;
    if (jump.from == kMemory) return jump.is_indexed || !may_be_label;
    switch (values_[jump.from]) {
      case Value::kCase:
        return true;
      case Value::kPointer:
      case Value::kLabel:
        return !may_be_label;
      case Value::kUnknown:
        // The sum may have been made elsewhere: of a label, or of a table that only a wide constant leads to.
        return !may_be_label &&
               ((sums_ & bit(jump.from)) == 0 || (!has_label_ && (tables_ != 0 || wide_constant_ == 0)));
      default:
        return false;
    }
  }

  [[nodiscard]] Value result_of(const Step& step) const {
    switch (step.kind) {
      case Step::kName:
        return is_table(step) ? Value::kTable : function_.holds(step.named) ? Value::kLabel : Value::kPointer;
      case Step::kCopy:
        return step.from == kMemory ? Value::kPointer : values_[step.from];
      case Step::kLoadDistance:
        return Value::kDistance;
      case Step::kAdd:
        return is_case(step.from, step.other) || is_case(step.other, step.from) ? Value::kCase : Value::kSum;
      default:
        return Value::kUnknown;
    }
  }

  // Follows the registers for as long as there is only one way to arrive.
  void follow(uint32_t at, const Instruction& next) {
    if ((joins_[at % kJoins / 64] >> at % 64 & 1) != 0)
      std::ranges::replace(values_, Value::kPointer, Value::kUnknown);
    const Step step = step_at(at, next);
    if (step.kind == Step::kJump) strays_ |= !is_accounted_for(step);
    // Such a sum may take any way to a jump.
    if (step.kind == Step::kAdd)
      strays_ |= function_.holds(step.named) || values_[step.from] == Value::kLabel ||
                 values_[step.other] == Value::kLabel;
    if (step.into < kStack) values_[step.into] = result_of(step);
    if (step.kind >= Step::kJump || next.flow == Flow::kJump || next.flow == Flow::kReturn)
      std::ranges::fill(values_, Value::kUnknown);
    if (step.kind == Step::kCall) values_[kRax] = Value::kPointer;
  }

  Code code_;
  const FileImage& file_;
  const Function& function_;
  uint64_t base_;
  bool has_label_ = false;
  bool has_far_label_ = false;
  bool has_jump_ = false;
  bool strays_ = false;
  uint64_t anchor_ = 0;
  int32_t wide_constant_ = 0;         // the low half of the last
  uint32_t sums_ = 0;                 // the registers that may ever hold one
  uint32_t tables_ = 0;               // likewise
  uint32_t sources_[kNowhere] = {};   // for each register, those that are ever copied to it
  uint64_t joins_[kJoins / 64] = {};  // the targets of direct jumps, by their lowest bits
  Value values_[kNowhere + 1] = {};
};

bool jumps_between(Code code, Stretch first, Stretch second) {
  bool is_found = false;
  for_each_instruction(code, {.parts = {first, second, {}}}, [&](uint32_t at, const Instruction& next) {
    is_found |= (next.flow == Flow::kConditional || next.flow == Flow::kJump) &&
                (first.holds(at) ? second : first).holds(at + next.length + next.immediate);
  });
  return is_found;
}

}  // namespace

bool may_jump_anywhere(Code code, const FileImage& file, Function function) {
  for (Stretch& part : std::span(function.parts).subspan(1)) {
    if (part != Stretch() && !jumps_between(code, function.parts[0], part)) part = {};
  }
  return Judge(code, file, function).has_stray_jump();
}

}  // namespace nearwire::front
