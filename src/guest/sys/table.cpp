#include "guest/sys/table.hpp"

#include <algorithm>
#include <bit>
#include <iterator>

namespace nearwire::guest {

ProcessLock process_lock;
constinit DescriptorTable nearwire_descriptor_table{};
constinit File closing_file{};

namespace {

constexpr uint32_t kLeastWords = 512;  // one page

// These share the page of small variables. So a server that forks for each connection copies no page for
// them.
Atomic<uintptr_t> first_words[32];

}  // namespace

// A closed file loses its kind after its word has changed. The child of a fork that the guest did not prepare
// may have inherited `closing_file`.
[[gnu::hot]] File* settled_file_at(File::Kind kind, long descriptor) {
  for (;;) {
    File* file = file_at(descriptor);
    if (file == nullptr || file->kind == kind) [[likely]]
      return file;
    if (file != &closing_file && file == file_at(descriptor)) return nullptr;
    const Locked locked(process_lock);
    end_closing(static_cast<int>(descriptor));
  }
}

void end_closing(int descriptor) {
  if (file_at(descriptor) == &closing_file) set_file_at(descriptor, nullptr);
}

[[gnu::hot]] File* acquire(File::Kind kind, long descriptor) {
  while (File* file = settled_file_at(kind, descriptor)) {
    uint32_t users = file->users.load();
    if (users == 0 || !file->users.compare_exchange(users, users + 1)) continue;
    if (file_at(descriptor) == file) return file;
    release(*file);
  }
  return nullptr;
}

void count_direct_calls(int descriptor) {
  if ((word_at(descriptor).value & Word::kUncounted) != 0)
    nearwire_descriptor_table.words.load()[descriptor].fetch_and(~Word::kUncounted);
}

bool make_room_in_table(int descriptor) {
  DescriptorTable& table = nearwire_descriptor_table;
  const auto old_size = static_cast<uint32_t>(table.size.load());
  if (descriptor < 0 || descriptor >= kMaxDescriptors) return false;
  if (static_cast<uint32_t>(descriptor) < old_size) return true;
  if (table.words.load() == nullptr && static_cast<size_t>(descriptor) < std::size(first_words)) {
    table.words.store(first_words);
    table.size.store(std::size(first_words));
    return true;
  }
  const uint32_t size = std::max(std::bit_ceil(static_cast<uint32_t>(descriptor) + 1), kLeastWords);
  auto* words = static_cast<Atomic<uintptr_t>*>(map_private(size * sizeof(uintptr_t)));
  if (words == nullptr) return false;
  // Words that are 0 are left alone in both tables, so that their pages take no memory.
  Atomic<uintptr_t>* old_words = table.words.load();
  for (uint32_t index = 0; index < old_size; ++index) {
    if (const uintptr_t value = old_words[index].load(); value != 0) words[index].store_release(value);
  }
  table.words.store(words);
  table.size.store(size);
  for (uint32_t index = 0; index < old_size; ++index) {
    if (old_words[index].load() != 0) old_words[index].store(static_cast<uintptr_t>(Path::kSlow));
  }
  return true;
}

void set_file_at(int descriptor, File* file) {
  DescriptorTable& table = nearwire_descriptor_table;
  if (static_cast<uint32_t>(descriptor) >= table.size.load()) return;
  uintptr_t value = 0;
  if (file != nullptr) {
    const bool has_path = file->descriptor == descriptor && file->path != Path::kNotOurs &&
                          !(file->path == Path::kDirect && file->is_held_back) &&
                          !(is_tapped.load() && file->kind == File::Kind::kSocket);
    value = word(file) | static_cast<uintptr_t>(has_path ? file->path : Path::kSlow);
    if (has_path && file->path == Path::kDirect && file->is_uncounted) value |= Word::kUncounted;
  }
  table.words.load()[descriptor].store(value);
}

void set_borrowed(int descriptor) {
  nearwire_descriptor_table.words.load()[descriptor].store(static_cast<uintptr_t>(Path::kBorrowed));
}

void set_path(File& file, Path path) {
  file.path = path;
  if (file_at(file.descriptor) == &file) set_file_at(file.descriptor, &file);
}

}  // namespace nearwire::guest
