#include "front/common/instruction.hpp"

namespace nearwire::front {
namespace {

using Effect = Instruction::Effect;
using Flow = Instruction::Flow;

// What follows each opcode, 16 opcodes a line:
//   .  nothing    b  imm8     w  imm16    z  imm16 or imm32    v  imm16, imm32 or imm64    d  32 bits
//   m  ModRM      B  ModRM and imm8       Z  ModRM and z       t  ModRM, and an immediate if it is TEST
//   a  address    e  imm16 and imm8       p  a prefix          s  an escape                x  invalid
constexpr char kPlainOperands[] =
    "mmmmbzxxmmmmbzxs"
    "mmmmbzxxmmmmbzxx"
    "mmmmbzpxmmmmbzpx"
    "mmmmbzpxmmmmbzpx"
    "pppppppppppppppp"
    "................"
    "xxsmppppzZbB...."
    "bbbbbbbbbbbbbbbb"
    "BZxBmmmmmmmmmmmm"
    "..........x....."
    "aaaa....bz......"
    "bbbbbbbbvvvvvvvv"
    "BBw.ssBZe.w..bx."
    "mmmmxxx.mmmmmmmm"
    "bbbbbbbbddxb...."
    "p.pp..tt......mm";
constexpr char kEscapedOperands[] =
    "mmmmx.....x.xm.B"
    "mmmmmmmmmmmmmmmm"
    "mmmmxxxxmmmmmmmm"
    "......x.sxsxxxxx"
    "mmmmmmmmmmmmmmmm"
    "mmmmmmmmmmmmmmmm"
    "mmmmmmmmmmmmmmmm"
    "BBBBmmm.mmmmmmmm"
    "dddddddddddddddd"
    "mmmmmmmmmmmmmmmm"
    "...mBmmm...mBmmm"
    "mmmmmmmmmmBmmmmm"
    "mmBmBBBm........"
    "mmmmmmmmmmmmmmmm"
    "mmmmmmmmmmmmmmmm"
    "mmmmmmmmmmmmmmmm";
// '!' marks the opcodes that are odd.
constexpr char kOddOpcodes[] =
    "!.!.!.....!.!..."
    "!!!!!!..!.!!!!.."
    "..!.....!.!....."
    "..!.!!....!....."
    "................"
    "................"
    "............!!!!"
    "!!........!!...."
    "............!.!!"
    ".!!!!!!!...!!!!!"
    "!!!!!.!!....!!!!"
    ".!!!!!!!........"
    "..!.....!.!!.!.!"
    "!.!....!!!!!!!!!"
    "!!!!!!!!....!!!!"
    ".!...!..!!!!!!!.";

constexpr uint8_t kRexB = 1;
constexpr uint8_t kRexR = 4;
constexpr uint8_t kRexW = 8;
constexpr unsigned kEscaped = 0x100;  // added to an opcode that follows 0F
constexpr unsigned kOtherMap = 0x200;
constexpr unsigned kAddsWithFlag = 0x201;  // adcx and adox, the only ones of those that read flags

class Decoder {
 public:
  Decoder(const uint8_t* code, const uint8_t* end) : code_(code), room_(end - code) {}

  Instruction decode() {
    const char operands = read_opcode();
    if (operands == 'x') return {};
    read_operands(operands);
    if (at_ > room_ || at_ > kLongestInstruction) return {};
    out_.length = static_cast<uint8_t>(at_);
    out_.odd = opcode_ < kEscaped && kOddOpcodes[opcode_] == '!';
    classify_flow();
    classify_effect();
    out_.compares = is_comparison();
    out_.flags_read = flags_read();
    out_.flags_ended = flags_ended();
    if (out_.flags_read != 0) out_.movable = false;  // a stub changes them
    out_.pads = opcode_ == kEscaped + 0x1f || (opcode_ == 0x90 && rex_ == 0 && !repeats_);
    if (opcode_ == kEscaped + 0xae && repeats_ && !in_memory() && (group() == 2 || group() == 3))
      out_.sets_base = group() == 2 ? kFsBase : kGsBase;
    return out_;
  }

 private:
  uint8_t next() {
    const uint8_t byte = at_ < room_ ? code_[at_] : 0;
    ++at_;
    return byte;
  }

  char read_opcode() {
    for (opcode_ = next(); kPlainOperands[opcode_] == 'p'; opcode_ = next()) {
      if (at_ > kLongestInstruction) return 'x';
      rex_ = (opcode_ & 0xf0) == 0x40 ? opcode_ : 0;
      narrow_ |= opcode_ == 0x66;
      short_address_ |= opcode_ == 0x67;
      repeats_ |= opcode_ == 0xf3;
    }
    switch (opcode_) {
      case 0x0f:
        opcode_ = kEscaped + next();
        if (opcode_ == kEscaped + 0x38) return read_vector_opcode(2, 0);
        if (opcode_ == kEscaped + 0x3a) return read_vector_opcode(3, 0);
        return kEscapedOperands[opcode_ - kEscaped];
      case 0xc5:
        return read_vector_opcode(1, 1);
      case 0xc4:
        return read_vector_opcode(next() & 0x1f, 1);
      case 0x62:
        return read_vector_opcode(next() & 0x07, 2);
      case 0x8f:  // POP, or AMD's XOP
        return at_ < room_ && (code_[at_] & 0x38) != 0 ? read_vector_opcode(next() & 0x1f, 1) : 'm';
      default:
        return kPlainOperands[opcode_];
    }
  }

  char read_vector_opcode(int map, int prefix_bytes_left) {
    at_ += prefix_bytes_left;
    const uint8_t opcode = next();
    opcode_ = map == 2 && opcode == 0xf6 ? kAddsWithFlag : kOtherMap;
    if (map == 1) {
      const char operands = kEscapedOperands[opcode];
      return operands == 'm' || operands == 'B' || opcode == 0x77 ? operands : 'x';
    }
    if (map == 2 || map == 5 || map == 6 || map == 9) return 'm';
    if (map == 3 || map == 8) return 'B';
    return map == 10 ? 'Z' : 'x';
  }

  void read_operands(char operands) {
    if (operands == 'm' || operands == 'B' || operands == 'Z' || operands == 't') read_modrm();
    if (operands == 't' && group() < 2) operands = opcode_ == 0xf6 ? 'b' : 'z';
    const int word = narrow_ && (rex_ & kRexW) == 0 ? 2 : 4;
    switch (operands) {
      case 'b':
      case 'B':
        out_.immediate = static_cast<int8_t>(next());  // NOLINT(bugprone-signed-char-misuse,cert-str34-c)
        break;
      case 'w':
        return read_immediate(2);
      case 'e':
        return read_immediate(3);
      case 'd':
        return read_immediate(4);
      case 'z':
      case 'Z':
        return read_immediate(word);
      case 'v':
        return read_immediate((rex_ & kRexW) != 0 ? 8 : word);
      case 'a':
        return read_immediate(short_address_ ? 4 : 8);
      default:
        break;
    }
  }

  void read_immediate(int size) {
    uint64_t value = 0;
    for (int byte = 0; byte < size; ++byte) value |= uint64_t{next()} << (8 * byte);
    out_.immediate = static_cast<int32_t>(value);
  }

  void read_modrm() {
    modrm_ = next();
    if (!in_memory()) return;
    const int mode = modrm_ >> 6;
    const bool indexed = (modrm_ & 7) == 4;
    const int base = (indexed ? next() : modrm_) & 7;
    if (mode == 0 && base == 5 && !indexed) out_.relative = static_cast<uint8_t>(at_);
    if (mode == 1) at_ += 1;
    if (mode == 2 || (mode == 0 && base == 5)) at_ += 4;
  }

  [[nodiscard]] bool in_memory() const { return modrm_ < 0xc0; }
  [[nodiscard]] int group() const { return (modrm_ >> 3) & 7; }
  [[nodiscard]] uint8_t reg() const { return group() | ((rex_ & kRexR) != 0 ? 8 : 0); }
  [[nodiscard]] uint8_t extended(unsigned bits) const { return (bits & 7) | ((rex_ & kRexB) != 0 ? 8 : 0); }

  void classify_flow() {
    switch (opcode_) {
      case 0x70 ... 0x7f:
      case 0xe0 ... 0xe3:
      case kEscaped + 0x80 ... kEscaped + 0x8f:
        out_.flow = Flow::kConditional;
        out_.condition = opcode_ & 0x0f;
        break;
      case 0xe9:
      case 0xeb:
        out_.flow = Flow::kJump;
        break;
      case kEscaped + 0x05:
        out_.flow = Flow::kSystemCall;
        break;
      case 0xc2:
      case 0xc3:
        out_.flow = Flow::kReturn;
        out_.movable = true;
        break;
      default:
        break;
    }
  }

  [[nodiscard]] bool is_comparison() const {
    constexpr int kCompare = 7;
    return (opcode_ >= 0x38 && opcode_ <= 0x3d) || opcode_ == 0x84 || opcode_ == 0x85 ||
           (opcode_ >= 0x80 && opcode_ <= 0x83 && group() == kCompare);
  }

  [[nodiscard]] uint8_t flags_read() const {
    switch (opcode_) {
      case 0x70 ... 0x7f:  // jcc, cmovcc and setcc
      case kEscaped + 0x40 ... kEscaped + 0x4f:
      case kEscaped + 0x80 ... kEscaped + 0x9f:
        return (opcode_ & 0x0e) == 2 ? kCarry : (opcode_ & 0x0e) == 6 ? kAllFlags : kOtherFlags;
      case 0x10 ... 0x1d:  // adc, sbb and cmc
      case 0xf5:
        return kCarry;
      case 0x80 ... 0x83:  // adc and sbb, or rcl and rcr
      case 0xc0 ... 0xc1:
      case 0xd0 ... 0xd3:
        return group() == 2 || group() == 3 ? kCarry : 0;
      case 0x9c:  // pushf, lahf, cmps, scas, fcmovcc and loopcc
      case 0x9f:
      case 0xa6 ... 0xa7:
      case 0xae ... 0xaf:
      case 0xda ... 0xdb:
      case 0xe0 ... 0xe1:
      case kAddsWithFlag:
        return kAllFlags;
      case 0xff:  // an indirect jump
        return (group() == 4 || group() == 5) && !is_tail_call() ? kAllFlags : 0;
      default:
        return 0;
    }
  }

  [[nodiscard]] bool is_tail_call() const { return opcode_ == 0xff && group() == 4 && out_.relative != 0; }

  // The calling convention keeps no flag across a call or a return.
  [[nodiscard]] uint8_t flags_ended() const {
    switch (opcode_) {
      case 0x00 ... 0x3d:  // arithmetic, logic, test, imul, comisd, cmpxchg and xadd
      case 0x69:
      case 0x6b:
      case 0x80 ... 0x85:
      case 0xa8 ... 0xa9:
      case kEscaped + 0x2e ... kEscaped + 0x2f:
      case kEscaped + 0xaf ... kEscaped + 0xb1:
      case kEscaped + 0xc0 ... kEscaped + 0xc1:
      case 0xc2 ... 0xc3:  // ret, call, and those that trap
      case 0xe8:
      case 0xcc ... 0xcd:
      case 0xf4:
      case kEscaped + 0x0b:
        return kAllFlags;
      case 0xc0 ... 0xc1:  // shifts, unless by nothing
        return group() >= 4 && (out_.immediate & 0x1f) != 0 ? kAllFlags : 0;
      case 0xd0 ... 0xd1:
        return group() >= 4 ? kAllFlags : 0;
      case 0xf6 ... 0xf7:  // all but not
        return group() != 2 ? kAllFlags : 0;
      case 0xfe ... 0xff:  // inc and dec, or a call
        return group() < 2 ? kOtherFlags : group() == 2 || is_tail_call() ? kAllFlags : 0;
      case kEscaped + 0xa3:  // bt
      case kEscaped + 0xba:
        return kCarry;
      default:
        return 0;
    }
  }

  void set(Effect effect, uint8_t destination = 0, uint8_t source = 0) {
    out_.effect = effect;
    out_.destination = destination;
    out_.source = source;
    out_.movable = !short_address_;
  }

  // A write to part of a register gives it no known value.
  [[nodiscard]] Effect whole(Effect effect) const { return narrow_ ? Effect::kWrites : effect; }

  void write_operand(Effect effect) { set(in_memory() ? Effect::kNone : effect, extended(modrm_), reg()); }

  // With no REX prefix, 4 to 7 are the second bytes of the first four registers.
  void write_byte_operand() {
    set(in_memory() ? Effect::kNone : Effect::kWrites, rex_ != 0 ? extended(modrm_) : modrm_ & 3);
  }

  void classify_effect() {
    switch (opcode_) {
      case 0x31:  // xor
        return write_operand(reg() == extended(modrm_) ? whole(Effect::kConstant) : Effect::kWrites);
      case 0x89:  // mov
        return write_operand(whole(Effect::kCopy));
      case 0x8b:
        return set(in_memory() ? Effect::kWrites : whole(Effect::kCopy), reg(), extended(modrm_));
      case 0xc7:
        if (group() == 0) write_operand(whole(Effect::kConstant));
        return;
      case 0xb8 ... 0xbf:
        return set(whole(Effect::kConstant), extended(opcode_));
      case 0x01:  // add, or, and, sub, arithmetic with an immediate, shifts
      case 0x09:
      case 0x21:
      case 0x29:
      case 0x81:
      case 0x83:
      case 0xc1:
      case 0xd1:
        return write_operand(Effect::kWrites);
      case 0x03:  // the same into a register, movsxd, imul, lea, movzx, movsx
      case 0x0b:
      case 0x23:
      case 0x2b:
      case 0x33:
      case 0x63:
      case 0x69:
      case 0x6b:
      case 0x8d:
      case kEscaped + 0xb6 ... kEscaped + 0xb7:
      case kEscaped + 0xbe ... kEscaped + 0xbf:
        return set(Effect::kWrites, reg());
      case 0xb0 ... 0xb3:  // mov to al, cl, dl or bl
        return set(Effect::kWrites, extended(opcode_));
      case 0x50 ... 0x5f:  // push, pop
        return set(Effect::kUnknown);
      case 0x0c ... 0x0d:  // or, and, xor with al or eax
      case 0x24 ... 0x25:
      case 0x34 ... 0x35:
      case 0x98:  // cdqe
        return set(Effect::kWrites, 0);
      case 0x30:  // xor, arithmetic with an immediate and mov, to a byte
      case 0x80:
      case 0x88:
        return write_byte_operand();
      case 0xc6:
        if (group() == 0) write_byte_operand();
        return;
      case 0xf7:  // not, neg
        if (group() == 2 || group() == 3) write_operand(Effect::kWrites);
        return;
      case 0x38 ... 0x3d:  // cmp, test, and moves between vector registers and memory
      case 0x84 ... 0x85:
      case 0xa8 ... 0xa9:
      case kEscaped + 0x10 ... kEscaped + 0x17:
      case kEscaped + 0x28 ... kEscaped + 0x29:
      case kEscaped + 0x6c ... kEscaped + 0x6f:
      case kEscaped + 0x7f:
      case kEscaped + 0xd6:
      case kEscaped + 0xef:
        return set(Effect::kNone);
      case kEscaped + 0x1f:  // A long nop may be the padding before a function, so it stays where it is.
        out_.effect = Effect::kNone;
        return;
      default:
        return;
    }
  }

  const uint8_t* code_;
  long room_;
  long at_ = 0;
  unsigned opcode_ = 0;
  uint8_t rex_ = 0;
  uint8_t modrm_ = 0;
  bool narrow_ = false;
  bool short_address_ = false;
  bool repeats_ = false;
  Instruction out_;
};

}  // namespace

Instruction decode(const uint8_t* code, const uint8_t* end) {
  return Decoder(code, end).decode();
}

}  // namespace nearwire::front
