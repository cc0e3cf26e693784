#include "chaos/record.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <sys/mman.h>

#include <cstring>

#include "base/error.hpp"
#include "base/files.hpp"

namespace nearwire::chaos {
namespace {

constexpr size_t kMostEnds = 1'000'000;
constexpr size_t kLargestFile = sizeof(Program) + kMostEnds * sizeof(End);

}  // namespace

uint32_t parse_address(const std::string& text) {
  in_addr address{};
  if (inet_pton(AF_INET, text.c_str(), &address) != 1) base::fail("'{}' is not an IPv4 address", text);
  return ntohl(address.s_addr);
}

Endpoint parse_endpoint(const std::string& text) {
  const size_t colon = text.find(':');
  const std::string digits = colon == std::string::npos ? "" : text.substr(colon + 1);
  const bool numeric =
      !digits.empty() && digits.size() <= 5 && digits.find_first_not_of("0123456789") == std::string::npos;
  if (!numeric || std::stoul(digits) > UINT16_MAX) base::fail("'{}' is not ADDRESS:PORT", text);
  return {parse_address(text.substr(0, colon)), static_cast<uint32_t>(std::stoul(digits))};
}

std::string to_string(uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, (address >> 16) & 255, (address >> 8) & 255,
                     address & 255);
}

std::string to_string(Endpoint endpoint) {
  return fmt::format("{}:{}", to_string(endpoint.address), endpoint.port);
}

Recorder::Recorder(const std::filesystem::path& path, const Program& program)
    : file_(base::open_file(path, O_RDWR | O_CREAT | O_EXCL)), size_(sizeof program) {
  base::check(write(file_.get(), &program, sizeof program), "cannot write {}", path.string());
  void* mapping = mmap(nullptr, kLargestFile, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  if (mapping == MAP_FAILED) base::fail_errno("cannot map {}", path.string());
  mapping_ = static_cast<std::byte*>(mapping);
}

Recorder::~Recorder() {
  munmap(mapping_, kLargestFile);
}

End& Recorder::add(const End& end) {
  const std::lock_guard lock(mutex_);
  if (size_ == kLargestFile) base::fail("a record holds at most {} connections", kMostEnds);
  base::check(write(file_.get(), &end, sizeof end), "cannot extend the record");
  size_ += sizeof end;
  return *reinterpret_cast<End*>(mapping_ + size_ - sizeof end);
}

Record read_record(const std::filesystem::path& path) {
  const std::string bytes = base::read_file(path);
  Record record{path.stem().string(), {}, {}};
  if (bytes.size() < sizeof(Program)) return record;  // killed as it started
  std::memcpy(&record.program, bytes.data(), sizeof(Program));
  if (record.program.format != Program::kFormat)
    base::fail("{} is not a record of this version", path.string());
  record.program.style.back() = '\0';
  for (size_t at = sizeof(Program); at + sizeof(End) <= bytes.size(); at += sizeof(End)) {
    std::memcpy(&record.ends.emplace_back(), &bytes[at], sizeof(End));
  }
  return record;
}

}  // namespace nearwire::chaos
