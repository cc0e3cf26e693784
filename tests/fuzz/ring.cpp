// One side reads and writes a ring while the other side writes whatever it likes into their channel, before
// any access. No call may leave the channel's pool, hand out more than was asked for, or fail to return.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstring>
#include <memory>
#include <utility>
#include <vector>

#include "protocol/channel/host.hpp"
#include "protocol/channel/recall.hpp"
#include "protocol/channel/writer.hpp"
#include "require.hpp"

namespace {

using namespace nearwire::channel;

constexpr uint32_t kBlocksInUse = 2;

const auto channel = std::make_unique<Channel>();
View view;
std::vector<uint32_t> scribbled_chunks;
FuzzedDataProvider* input = nullptr;
bool scribbling = false;

// The pool's first chunks, or its last, where an overrun would show.
uint32_t draw_chunk() {
  const uint32_t chunk = input->ConsumeIntegralInRange<uint32_t>(0, kBlocksInUse * kChunksPerBlock - 1);
  return input->ConsumeBool() ? kChunks - 1 - chunk : chunk;
}

void scribble() {
  Ring& ring = channel->slots[0].ring[input->ConsumeBool() ? 1 : 0];
  const auto small = [] { return input->ConsumeIntegral<uint16_t>(); };
  const auto link = [&] { return input->ConsumeBool() ? static_cast<uint16_t>(draw_chunk()) : small(); };
  switch (input->ConsumeIntegralInRange(0, 8)) {
    case 0:
      return ring.tail.store(input->ConsumeIntegral<uint64_t>());
    case 1: {
      const uint32_t written = Tail{ring.tail.load()}.written() + small();
      return ring.tail.store(Tail::kArmed | (uint64_t{draw_chunk()} << Tail::kNewestShift) | written);
    }
    case 2: {
      const RecordHeader header{small(), link(), link(), 0};
      std::memcpy(record_at(*channel, scribbled_chunks.emplace_back(draw_chunk())), &header, sizeof header);
      return;
    }
    case 3:
      return ring.consumed.store(input->ConsumeIntegral<uint32_t>());
    case 4:
      return ring.tcp_taken.store(small());
    case 6:
      return channel->end(0, 1).run_word.store(input->ConsumeIntegral<uint8_t>());
    case 7:
      return channel->end(0, 1).given.store(input->ConsumeIntegral<uint32_t>());
    case 5:
      return channel->header.block_limit.store(input->ConsumeIntegral<uint32_t>());
    default:
      return channel->free_chunks[draw_chunk() / kChunksPerBlock].store(input->ConsumeIntegral<uint64_t>());
  }
}

void require_in_pool(const unsigned char* bytes, size_t size) {
  const unsigned char* pool = record_at(*channel, 0);
  require(bytes >= pool && bytes + size <= pool + size_t{view.mapped_blocks.load()} * kBlockBytes,
          "the bytes are in the mapped pool");
}

void write(Writer& writer) {
  const auto length = input->ConsumeIntegralInRange<uint32_t>(1, kMaxRecordBytes);
  Writer::Draft draft = writer.reserve(length);
  if (!draft) return;
  require_in_pool(writer.bytes_of(draft) - sizeof(RecordHeader), length + sizeof(RecordHeader));
  scribbled_chunks.push_back(draft.chunk);
  const auto filled = input->ConsumeIntegralInRange<uint32_t>(1, length);
  writer.trim(draft, filled);
  if (!writer.commit(draft, 0)) writer.discard(draft);
}

uint32_t take(const unsigned char* bytes, uint32_t size) {
  require_in_pool(bytes, size);
  return input->ConsumeBool() ? size / 2 : size;
}

// False if it found nonsense.
bool read(Reader& reader) {
  const auto limit = input->ConsumeIntegralInRange<uint32_t>(0, 4 * kBlockBytes);
  const uint32_t unread = reader.unread();
  const bool peek = input->ConsumeBool();
  const long result = reader.read(limit, peek, take);
  if (result == kNonsense) return false;
  const long count = result == kOvertaken ? 0 : result;
  require(count <= limit && count <= unread, "a read returns no more than was asked for or collected");
  require(reader.unread() == unread - (peek ? 0 : count), "a read takes what it returns");
  return true;
}

// A kernel that takes any part of what it is given.
struct Socket {
  [[nodiscard]] std::optional<uint32_t> given() const { return total; }
  long send(std::span<iovec> pieces) {
    uint32_t offered = 0;
    for (const iovec& piece : pieces) {
      require_in_pool(static_cast<const unsigned char*>(piece.iov_base), piece.iov_len);
      offered += piece.iov_len;
    }
    const uint32_t taken = offered - input->ConsumeIntegralInRange<uint32_t>(0, offered);
    total += taken;
    require(total <= sizeof channel->pool, "a recall sends no more than the pool holds");
    return taken;
  }
  static bool has_sent_since(uint32_t /*earlier*/) { return input->ConsumeBool(); }
  static bool is_locked_by_agent() { return input->ConsumeBool(); }
  static void push() {}
  static void reset() {}
  static void restore_linger() {}

  uint32_t total = 0;
};

void recall_ring(Ring& ring) {
  Socket socket;
  recall(view, ring, channel->end(0, 1), input->ConsumeBool() ? Run::kAgentRecalls : Run::kWriterRecalls,
         socket);
}

}  // namespace

void nearwire::channel::step() {
  if (input == nullptr || std::exchange(scribbling, true)) return;
  if (input->ConsumeIntegralInRange(0, 3) == 3) scribble();
  scribbling = false;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::memset(static_cast<void*>(channel.get()), 0, offsetof(Channel, slots) + sizeof(Slot));
  view = {channel.get(), {}};
  view.mapped_blocks.store(size % 2 == 0 ? kBlocks : kBlocksInUse);
  for (const uint32_t chunk : std::exchange(scribbled_chunks, {}))
    std::memset(record_at(*channel, chunk), 0, sizeof(RecordHeader));
  channel->header.block_limit.store(kBlocksInUse);
  for (uint32_t block = 0; block < kBlocksInUse; ++block) grant_chunks(*channel, block, kWholeBlock);

  Ring& ring = channel->slots[0].ring[0];
  Reader reader(view, ring);
  Writer writer(view, ring);
  reader.arm(0);
  FuzzedDataProvider provider(data, size);
  input = &provider;
  for (bool believed = true; believed && provider.remaining_bytes() > 0;) {
    switch (provider.ConsumeIntegralInRange(0, 7)) {
      case 0:
        begin_run(ring, channel->end(0, 1), 0);
        write(writer);
        break;
      case 1:
        believed = reader.collect();
        require(reader.unread() <= sizeof channel->pool, "no more is unread than the pool holds");
        break;
      case 2:
        believed = read(reader);
        break;
      case 3:
        if (reader.disarm()) reader.arm(0);
        break;
      case 4:
        recall_ring(ring);
        break;
      case 5:
        reader.skip_recalled();
        break;
      case 6:
        believed = reader.thaw(provider.ConsumeIntegral<uint16_t>());
        break;
      default:
        if (const Tail tail{ring.tail.load()}; tail.written() != reader.consumed())
          require(reader.read_only_record(tail, kBlockBytes, take) <= kBlockBytes, "a record fits its block");
    }
  }
  input = nullptr;
  return 0;
}
