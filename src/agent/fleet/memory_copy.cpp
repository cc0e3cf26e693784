#include "agent/fleet/memory_copy.hpp"

#include <unistd.h>

#include <tuple>

namespace nearwire::fleet {
namespace {

constexpr size_t kLargestContent = size_t{256} << 20;  // the records of over two million addresses

off_t offset_of(size_t file, uint32_t place) {
  return static_cast<off_t>((1 + 2 * file + place) * kLargestContent);
}

}  // namespace

void MemoryCopy::write(size_t file, std::string_view content) const {
  Entry entry{static_cast<uint32_t>(content.size()), entry_of(file).place ^ 1};
  if (content.size() > kLargestContent ||
      pwrite(memfd_, content.data(), content.size(), offset_of(file, entry.place)) != std::ssize(content))
    entry = {};
  std::ignore = pwrite(memfd_, &entry, sizeof entry, static_cast<off_t>(file * sizeof entry));
}

std::optional<std::string> MemoryCopy::read(size_t file) const {
  const Entry entry = entry_of(file);
  std::string content(entry.size, '\0');
  if (entry.size == 0 ||
      pread(memfd_, content.data(), entry.size, offset_of(file, entry.place)) != entry.size)
    return std::nullopt;
  return content;
}

MemoryCopy::Entry MemoryCopy::entry_of(size_t file) const {
  Entry entry;
  std::ignore = pread(memfd_, &entry, sizeof entry, static_cast<off_t>(file * sizeof entry));
  return entry;
}

}  // namespace nearwire::fleet
