// One writer and one reader pass 32 KiB blocks through a ring, with each way of copying.
#include <emmintrin.h>
#include <sched.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <thread>

constexpr size_t kBlock = 32768;
using Copy = void (*)(char*, const char*);

void string_move(char* to, const char* from) {
  size_t count = kBlock;
  asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(count)::"memory");
}
void streaming(char* to, const char* from) {
  for (size_t at = 0; at < kBlock; at += 16)
    _mm_stream_si128((__m128i*)(to + at), _mm_loadu_si128((const __m128i*)(from + at)));
  _mm_sfence();
}
void prefetching(char* to, const char* from) {
  for (size_t at = 0; at < kBlock; at += 64) {
    _mm_prefetch(from + at + 2048, _MM_HINT_T0);
    memcpy(to + at, from + at, 64);
  }
}
void prefetching_for_write(char* to, const char* from) {
  for (size_t at = 0; at < kBlock; at += 64) {
    __builtin_prefetch(to + at + 2048, 1);
    memcpy(to + at, from + at, 64);
  }
}
void pin(int cpu) {
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(cpu, &set);
  sched_setaffinity(0, sizeof set, &set);
}
double gigabytes_per_second(Copy in, Copy out, size_t blocks, size_t offset, size_t own, int first,
                            int second) {
  static char* ring = (char*)aligned_alloc(4096, 34 * kBlock);
  static char* source = (char*)aligned_alloc(4096, 6 * kBlock);
  static char* sink = (char*)aligned_alloc(4096, 6 * kBlock);
  constexpr size_t kCount = 12000;
  alignas(64) std::atomic<size_t> written = 0;
  alignas(64) std::atomic<size_t> read = 0;
  memset(source, 1, 6 * kBlock);
  pin(first);
  const auto start = std::chrono::steady_clock::now();
  std::thread reader([&] {
    pin(second);
    for (size_t n = 0; n < kCount; read = ++n) {
      while (written == n) _mm_pause();
      out(sink + own + n % 4 * kBlock, ring + offset + n % blocks * kBlock);
    }
  });
  for (size_t n = 0; n < kCount; written = ++n) {
    while (n - read == blocks) _mm_pause();
    in(ring + offset + n % blocks * kBlock, source + own + n % 4 * kBlock);
  }
  reader.join();
  return kCount * kBlock / std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count() /
         1e9;
}
int main() {
  const std::pair<size_t, size_t> kOffsets[] = {{0, 0},    {8, 0},     {8, 16},  {64, 16},  {128, 16},
                                                {264, 0},  {256, 16},  {512, 0}, {512, 16}, {520, 0},
                                                {2056, 0}, {2048, 16}, {2048, 1}};
  for (const auto& [offset, own] : kOffsets) printf("%5zu/%-2zu", offset, own);
  puts(" streaming prefetching (the ring's offset in a page / the program's)");
  for (int first : {24, 26, 28, 30, 24, 26, 28, 30}) {
    const auto run = [&](Copy in, Copy out, size_t offset, size_t own) {
      printf("%8.1f", gigabytes_per_second(in, out, 4, offset, own, first, first + 1));
    };
    for (const auto& [offset, own] : kOffsets) run(string_move, string_move, offset, own);
    run(streaming, string_move, 0, 0);
    run(prefetching_for_write, prefetching, 0, 0);
    puts("");
  }
}
