// What a stream program wrote, read and saw: a file with a Program and then an End for each connection. The
// program keeps it mapped and updates it after every call, so it is exact up to the moment of a kill.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <mutex>
#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "chaos/clock.hpp"
#include "chaos/script.hpp"

namespace nearwire::chaos {

inline constexpr char kRecordExtension[] = ".ends";

// IPv4, in host order.
struct Endpoint {
  uint32_t address = 0;
  uint32_t port = 0;

  auto operator<=>(const Endpoint&) const = default;
};

uint32_t parse_address(const std::string& text);
Endpoint parse_endpoint(const std::string& text);  // ADDRESS:PORT
std::string to_string(uint32_t address);
std::string to_string(Endpoint endpoint);

struct Interval {
  Time begin = 0;
  Time end = 0;

  [[nodiscard]] Time length() const { return end - begin; }
};

struct Program {
  static constexpr uint64_t kFormat = 0x3230'7364'6e65'776e;  // "nwends02"

  uint64_t format = kFormat;
  Endpoint listener;
  uint32_t plain = 0;            // 1 if it runs without Nearwire
  uint32_t default_sockets = 0;  // 1 if its connections have no keepalive
  std::array<char, 16> style{};

  [[nodiscard]] bool changes_hands() const { return std::string_view(style.data()) == "hands"; }
};

// Both halves change in one store, so a kill cannot part them.
struct alignas(8) Received {
  uint32_t bytes = 0;
  uint32_t digest = 0;
};

struct End {
  static constexpr Time kShortestStall = kSecond;
  static constexpr size_t kSlices = 64;

  Time opened = 0;       // before connect, or after accept
  Time established = 0;  // never, if the connect failed
  uint64_t key = 0;      // an answerer's is 0 until it has read it
  Role role = Role::kCaller;
  int32_t error = 0;  // the first errno
  Endpoint local;
  Endpoint remote;

  uint64_t wrote = 0;    // by the results of calls
  uint64_t offered = 0;  // the same, with a call under way counted in full
  Received received;
  uint64_t kernel_received = 0;  // by TCP_INFO at the close. The rest came through rings

  Time progress = 0;    // when a call last moved bytes
  Time last_write = 0;  // when the last write that succeeded began
  Time awake = 0;       // when the last rest of its own choice ends
  Time shut_down = 0;   // just before its shutdown or close
  Time eof = 0;
  Time failed = 0;
  Time closed = 0;
  std::array<Interval, 6> stalls{};  // a caller's longest waits between two calls that moved bytes

  // What the script has it read is cut into slices of one size. These say when it had read each whole one.
  uint64_t slice_bytes = 0;
  std::array<Time, kSlices> slice_read{};

  // For diagnosis alone: where the bytes first differed from the script, and what came there.
  uint64_t odd_offset = 0;
  uint32_t odd_count = 0;
  uint16_t hand_overs = 0;
  uint16_t hand_overs_on_rings = 0;  // those that met unread ring bytes
  std::array<std::byte, 32> odd_bytes{};

  [[nodiscard]] Time waiting_since() const { return std::max({established, progress, awake}); }
};

class Recorder {
 public:
  Recorder(const std::filesystem::path& path, const Program& program);
  Recorder(const Recorder&) = delete;
  Recorder& operator=(const Recorder&) = delete;
  ~Recorder();

  // Appends a copy, and returns it. For any thread.
  End& add(const End& end);

 private:
  base::Descriptor file_;
  std::byte* mapping_ = nullptr;
  std::mutex mutex_;
  size_t size_ = 0;
};

struct Record {
  std::string name;
  Program program;
  std::vector<End> ends;
};

Record read_record(const std::filesystem::path& path);

}  // namespace nearwire::chaos
