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
