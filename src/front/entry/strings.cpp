// The few functions of libc that compilers call by themselves. They use no vector register, because the entry
// saves none. They are hidden, so that the program keeps its own.
#include <cstddef>
#include <cstdint>

namespace {

// The processor's string instructions take longer to start than a loop takes for less.
constexpr size_t kStringInstructionsWin = 256;

// For sizes from one Word to two. Both are read before either is written, so the ranges may overlap.
template <typename Word>
void move_ends(uint8_t* to, const uint8_t* from, size_t size) {
  Word first;
  Word last;
  __builtin_memcpy(&first, from, sizeof(Word));
  __builtin_memcpy(&last, from + size - sizeof(Word), sizeof(Word));
  __builtin_memcpy(to, &first, sizeof(Word));
  __builtin_memcpy(to + size - sizeof(Word), &last, sizeof(Word));
}

}  // namespace

extern "C" {

void* memcpy(void* destination, const void* source, size_t size) {
  constexpr size_t kBlock = 2 * sizeof(uint64_t);
  auto* to = static_cast<uint8_t*>(destination);
  const auto* from = static_cast<const uint8_t*>(source);
  if (size >= kStringInstructionsWin) {
    asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(size) : : "memory");
  } else if (size >= kBlock) {
    for (size_t done = 0; done + kBlock < size; done += kBlock)
      move_ends<uint64_t>(to + done, from + done, kBlock);
    move_ends<uint64_t>(to + size - kBlock, from + size - kBlock, kBlock);
  } else if (size >= sizeof(uint64_t)) {
    move_ends<uint64_t>(to, from, size);
  } else if (size >= sizeof(uint32_t)) {
    move_ends<uint32_t>(to, from, size);
  } else if (size >= sizeof(uint16_t)) {
    move_ends<uint16_t>(to, from, size);
  } else if (size > 0) {
    *to = *from;
  }
  return destination;
}

void* memmove(void* destination, const void* source, size_t size) {
  auto* to = static_cast<uint8_t*>(destination);
  const auto* from = static_cast<const uint8_t*>(source);
  if (to + size <= from || from + size <= to) return memcpy(to, from, size);
  for (size_t done = 0; done < size; ++done) {
    const size_t at = to < from ? done : size - 1 - done;
    to[at] = from[at];
  }
  return destination;
}

void* memset(void* destination, int value, size_t size) {
  void* to = destination;
  asm volatile("rep stosb" : "+D"(to), "+c"(size) : "a"(value) : "memory");
  return destination;
}

int memcmp(const void* first, const void* second, size_t size) {
  for (size_t at = 0; at < size; ++at) {
    const int difference = static_cast<const uint8_t*>(first)[at] - static_cast<const uint8_t*>(second)[at];
    if (difference != 0) return difference;
  }
  return 0;
}

void* memchr(const void* memory, int value, size_t size) {
  auto* bytes = static_cast<uint8_t*>(const_cast<void*>(memory));
  for (size_t at = 0; at < size; ++at) {
    if (bytes[at] == static_cast<uint8_t>(value)) return bytes + at;
  }
  return nullptr;
}

size_t strlen(const char* text) {
  size_t size = 0;
  while (text[size] != 0) ++size;
  return size;
}

}  // extern "C"
