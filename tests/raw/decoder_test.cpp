// The decoder against Zydis, and the search for system calls on code whose answer is known.
#include <Zydis/Zydis.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>
#include <vector>

#include "base/files.hpp"
#include "front/common/elf_file.hpp"
#include "front/common/instruction.hpp"
#include "front/common/sites.hpp"

namespace nearwire::front {
namespace {

using Bytes = std::vector<uint8_t>;
using Effect = Instruction::Effect;

struct Reference {
  explicit Reference(Code code) {
    ZydisDecoder decoder;
    ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
    valid = ZYAN_SUCCESS(ZydisDecoderDecodeFull(&decoder, code.data(), code.size(), &instruction, operands));
  }

  [[nodiscard]] std::set<int> written_registers() const {
    std::set<int> written;
    for (const ZydisDecodedOperand& operand : std::span(operands, instruction.operand_count)) {
      if (operand.type != ZYDIS_OPERAND_TYPE_REGISTER ||
          (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) == 0)
        continue;
      const ZydisRegister whole =
          ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, operand.reg.value);
      if (ZydisRegisterGetClass(whole) == ZYDIS_REGCLASS_GPR64) written.insert(ZydisRegisterGetId(whole));
    }
    return written;
  }

  bool valid;
  ZydisDecodedInstruction instruction;
  ZydisDecodedOperand operands[ZYDIS_MAX_OPERAND_COUNT];
};

void expect_agreement_on_flags(const Instruction& own, const ZydisDecodedInstruction& reference,
                               const auto& shown) {
  constexpr ZydisAccessedFlagsMask kOthers =
      ZYDIS_CPUFLAG_PF | ZYDIS_CPUFLAG_AF | ZYDIS_CPUFLAG_ZF | ZYDIS_CPUFLAG_SF | ZYDIS_CPUFLAG_OF;
  const auto mask_of = [](uint8_t groups) {
    return ((groups & kCarry) != 0 ? ZYDIS_CPUFLAG_CF : 0) | ((groups & kOtherFlags) != 0 ? kOthers : 0);
  };
  // What these do to the flags is the kernel's affair, or the calling convention's.
  const std::set leaving = {ZYDIS_CATEGORY_CALL,      ZYDIS_CATEGORY_RET,     ZYDIS_CATEGORY_UNCOND_BR,
                            ZYDIS_CATEGORY_INTERRUPT, ZYDIS_CATEGORY_SYSCALL, ZYDIS_CATEGORY_SYSRET,
                            ZYDIS_CATEGORY_SYSTEM};
  if (leaving.contains(reference.meta.category) || reference.mnemonic == ZYDIS_MNEMONIC_UD2) return;
  const ZydisAccessedFlags& flags = *reference.cpu_flags;
  ASSERT_EQ(flags.tested & mask_of(kAllFlags) & ~mask_of(own.flags_read), 0U) << shown();
  ASSERT_EQ(mask_of(own.flags_ended) & ~(flags.modified | flags.set_0 | flags.set_1 | flags.undefined), 0U)
      << shown();
}

void expect_agreement(Code code, const Reference& reference) {
  const Instruction own = decode(code.data(), code.data() + code.size());
  const auto shown = [&] {
    return testing::PrintToString(Bytes(code.begin(), code.begin() + reference.instruction.length));
  };
  ASSERT_EQ(own.length, reference.instruction.length) << shown();
  if (own.effect != Effect::kUnknown) {
    std::set<int> written = reference.written_registers();
    if (own.effect != Effect::kNone) written.erase(own.destination);
    ASSERT_TRUE(written.empty()) << shown();
  }
  expect_agreement_on_flags(own, reference.instruction, shown);
  if (own.movable) {
    const bool relative = (reference.instruction.attributes & ZYDIS_ATTRIB_IS_RELATIVE) != 0;
    ASSERT_EQ(own.relative, relative ? reference.instruction.raw.disp.offset : 0) << shown();
  }
}

Bytes code_of(const char* path) {
  const std::string bytes = base::read_file(path);
  const OpenFile file(path);
  const FileRange code = ElfFile(file.descriptor()).code_in({0, bytes.size()});
  return {&bytes[code.offset], &bytes[code.offset + code.size]};
}

Bytes random_bytes(size_t count) {
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  Bytes bytes(count);
  for (uint8_t& byte : bytes) byte = random();
  return bytes;
}

class RealCode : public testing::TestWithParam<const char*> {};

TEST_P(RealCode, HasTheInstructionsAndSystemCallsThatZydisFinds) {
  const Bytes bytes = code_of(GetParam());
  std::vector<uint32_t> expected;
  for (uint32_t offset = 0; offset < bytes.size();) {
    const Reference reference(Code(bytes).subspan(offset));
    if (bytes[offset] == 0 && (offset == 0 || bytes[offset - 1] == 0 || bytes[offset - 1] == 0xc3)) {
      ++offset;  // padding between sections
      continue;
    }
    ASSERT_TRUE(reference.valid) << offset;
    ASSERT_NO_FATAL_FAILURE(expect_agreement(Code(bytes).subspan(offset), reference));
    if (reference.instruction.mnemonic == ZYDIS_MNEMONIC_SYSCALL) expected.push_back(offset);
    offset += reference.instruction.length;
  }
  const Sites sites(bytes);
  std::vector<uint32_t> found;
  for (const Site& site : sites.all()) {
    found.push_back(site.offset);
    EXPECT_TRUE(site.redirectable() || site.number != Site::kAnyNumber) << site.offset;
  }
  EXPECT_GT(expected.size(), 30U);
  EXPECT_EQ(found, expected);
}

INSTANTIATE_TEST_SUITE_P(Decoder, RealCode,
                         testing::Values("/usr/lib/x86_64-linux-gnu/libc.so.6", "/lib64/ld-linux-x86-64.so.2",
                                         "/usr/lib/x86_64-linux-musl/libc.so", "/usr/bin/gofmt"));

// No program has these: moves to control registers, AMD's EXTRQ, and the extensions of VIA and the Xeon Phi.
bool is_exotic(const ZydisDecodedInstruction& instruction) {
  const ZydisISAExt extension = instruction.meta.isa_ext;
  return (instruction.opcode_map == ZYDIS_OPCODE_MAP_0F &&
          ((instruction.opcode & 0xfc) == 0x20 || instruction.opcode == 0x78)) ||
         extension == ZYDIS_ISA_EXT_PADLOCK || extension == ZYDIS_ISA_EXT_KNC ||
         extension == ZYDIS_ISA_EXT_KNCE || extension == ZYDIS_ISA_EXT_KNCV;
}

TEST(Decoder, AgreesWithZydisOnRandomBytes) {
  const Bytes bytes = random_bytes(2'000'000);
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    const Reference reference(Code(bytes).subspan(offset));
    if (!reference.valid || is_exotic(reference.instruction)) continue;
    ASSERT_NO_FATAL_FAILURE(expect_agreement(Code(bytes).subspan(offset), reference));
  }
}

// The sites of `code`, with ordinary instructions on both sides.
std::vector<Site> sites_in(const Bytes& code) {
  Bytes whole(400 + code.size() + 400, 0x90);
  std::ranges::copy(code, whole.begin() + 400);
  const Sites sites(whole);
  return {sites.all().begin(), sites.all().end()};
}

TEST(Sites, IgnoreTheBytesInsideAnotherInstruction) {
  EXPECT_TRUE(sites_in({0xb8, 0x0f, 0x05, 0x00, 0x00}).empty());  // mov $0x50f, %eax
}

TEST(Sites, NeverRedirectTheCallOf32BitPrograms) {
  const Site site = sites_in({0xb8, 39, 0, 0, 0, 0xcd, 0x80, 0xc3}).at(0);
  EXPECT_FALSE(site.redirectable());
  EXPECT_EQ(site.number, Site::kAnyNumber);
  EXPECT_TRUE(sites_in({0xb8, 0xcd, 0x80, 0x00, 0x00}).empty());  // mov $0x80cd, %eax
}

TEST(Sites, FollowTheNumberThroughARegister) {
  const auto sites = sites_in({0xba, 42, 0, 0, 0, 0x31, 0xff, 0x89, 0xd0, 0x0f, 0x05});
  ASSERT_EQ(sites.size(), 1U);
  EXPECT_EQ(sites[0].number, 42);
}

TEST(Sites, LeaveBranchTargetsInPlace) {
  const Bytes call = {0xb8, 39, 0, 0, 0, 0x0f, 0x05, 0x48, 0x89, 0xc7};
  for (const int32_t gap : {0, 300, 65'500, 65'530, 200'000}) {  // to a jump straight to the `syscall`
    Bytes code = call;
    code.resize(code.size() + gap, 0x90);
    code.push_back(gap == 0 ? 0xeb : 0xe9);
    const int width = gap == 0 ? 1 : 4;
    const int32_t distance = 5 - static_cast<int32_t>(code.size()) - width;
    for (int byte = 0; byte < width; ++byte) code.push_back(distance >> (8 * byte));
    const auto sites = sites_in(code);
    ASSERT_EQ(sites.size(), 1U);
    EXPECT_EQ(sites[0].number, Site::kAnyNumber);
    EXPECT_EQ(sites[0].before, 0);
    EXPECT_EQ(sites[0].after, 3);
  }
}

TEST(Sites, AdmitWhenThereIsNoRoom) {
  const auto sites = sites_in({0xeb, 0x00, 0x0f, 0x05, 0xeb, 0x00});
  ASSERT_EQ(sites.size(), 1U);
  EXPECT_FALSE(sites[0].redirectable());
}

TEST(Sites, AreLeftAloneIfTheFlagsAreReadAfterTheCall) {
  const auto is_redirectable = [](const Bytes& rest) {
    Bytes code = {0xb8, 1, 0, 0, 0, 0x0f, 0x05};
    code.insert(code.end(), rest.begin(), rest.end());
    code.push_back(0xc3);
    return sites_in(code).at(0).redirectable();
  };
  EXPECT_FALSE(is_redirectable({0x76, 0x00}));                          // jbe
  EXPECT_FALSE(is_redirectable({0xeb, 0x01, 0xc3, 0x0f, 0x96, 0xc0}));  // jmp over a ret, setbe
  EXPECT_FALSE(is_redirectable({0xff, 0xc9, 0x72, 0x00}));              // dec, which keeps the carry, jb
  EXPECT_FALSE(is_redirectable({0xff, 0xc9, 0x75, 0x01, 0xc3, 0x11, 0xc0}));  // dec, jne to an adc
  EXPECT_FALSE(is_redirectable({0xd3, 0xe0, 0x74, 0x00}));  // a shift by cl, which may be 0, je
  EXPECT_FALSE(is_redirectable({0xff, 0xe2}));              // jmp *%rdx
  EXPECT_TRUE(is_redirectable({0xff, 0xc9, 0x75, 0x00}));   // dec, jne
  EXPECT_TRUE(is_redirectable({0x85, 0xc0, 0x76, 0x00}));   // test, jbe
}

TEST(Sites, LeaveAFunctionsFirstInstructionInPlace) {
  // A call of: cmp %ecx, %eax; je to the end; xor %eax, %eax; syscall; ret; five bytes of padding; ret.
  const Bytes function = {0xe8, 1,    0,    0,    0,    0xc3, 0x39, 0xc8, 0x74, 10,  0x31,
                          0xc0, 0x0f, 0x05, 0xc3, 0x0f, 0x1f, 0x44, 0,    0,    0xc3};
  const Site site = sites_in(function).at(0);
  EXPECT_EQ(site.before, 2);
  EXPECT_EQ(site.to_jump, 3);
}

TEST(Sites, KeepTheirJumpsOutOfThePaddingBehindTheirRoutine) {
  // The same, but the branch leads to the first `ret`.
  const Bytes function = {0xe8, 1,    0,    0,    0,    0xc3, 0x39, 0xc8, 0x74, 4,
                          0x31, 0xc0, 0x0f, 0x05, 0xc3, 0x0f, 0x1f, 0x44, 0,    0};
  EXPECT_EQ(sites_in(function).at(0).to_jump, 0);
}

TEST(Sites, DisplaceNeighboursIfBranchesLandOnBothSides) {
  // js and je to each side of a syscall, test %eax, %eax, and two moves of five bytes.
  const Site site =
      sites_in({0x78, 4, 0x74, 0, 0x0f, 0x05, 0x85, 0xc0, 0xb8, 1, 0, 0, 0, 0xb9, 1, 0, 0, 0}).at(0);
  EXPECT_TRUE(site.redirectable());
  EXPECT_EQ(site.before + site.after, 0);
  EXPECT_EQ(site.displaced, 12);
}

TEST(Sites, TellOfInstructionsThatSetASegmentsBase) {
  const auto bases_set_by = [](const Bytes& code) { return Sites(code).bases_set(); };
  EXPECT_EQ(bases_set_by({0xf3, 0x48, 0x0f, 0xae, 0xd7, 0xc3}), kFsBase);
  EXPECT_EQ(bases_set_by({0xf3, 0x0f, 0xae, 0xdf, 0xc3}), kGsBase);
  EXPECT_EQ(bases_set_by({0xb8, 0xf3, 0x0f, 0xae, 0xd7, 0xc3}), 0);  // inside a mov
}

TEST(Sites, StayInStepAfterAnOddNumberOfZeros) {
  EXPECT_EQ(sites_in({0xc3, 0, 0, 0, 0x0f, 0x05, 0x48, 0x89, 0xc7}).size(), 1U);
}

// 4 MiB is more than twenty times the largest table that OpenSSL keeps among its code.
TEST(Sites, NeverOfferToPatchARandomTable) {
  const Bytes table = random_bytes(4 << 20);
  const Sites sites(table);
  EXPECT_EQ(std::ranges::count_if(sites.all(), &Site::redirectable), 0);
}

}  // namespace
}  // namespace nearwire::front
