// Two processes pass 32 KiB blocks through a ring, by each way of copying in and out. The round trip of one
// cache line before each run tells whether its two cores share a cache ("near") or not ("far").
//
//   g++ -std=c++20 -O2 -mavx512f -mprfchw -mclflushopt placement.cpp
//   ./a.out FIRST_CPU LAST_CPU RING_KIB FILE_KIB FOLDER_FOR_THE_FILE
#include <fcntl.h>
#include <immintrin.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <string>
#include <vector>

namespace {

constexpr size_t kBlock = 32768;
using Copy = void (*)(char*, const char*);

void movsb(char* to, const char* from) {
  size_t count = kBlock;
  asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(count)::"memory");
}
[[gnu::target("avx512f")]] void avx512(char* to, const char* from) {
  for (size_t at = 0; at < kBlock; at += 64) {
    _mm512_storeu_si512(to + at, _mm512_loadu_si512(from + at));
    asm volatile("" ::: "memory");
  }
}
void streaming(char* to, const char* from) {
  for (size_t at = 0; at < kBlock; at += 16) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(from + at)));
  }
  _mm_sfence();
}
void prefetch_source(char* to, const char* from) {
  for (size_t at = 0; at < kBlock; at += 64) __builtin_prefetch(from + at);
  movsb(to, from);
}
void own_target(char* to, const char* from) {
  for (size_t at = 0; at < kBlock; at += 64) __builtin_prefetch(to + at, 1);
  movsb(to, from);
}
[[gnu::target("clflushopt")]] void flush_source(char* to, const char* from) {
  movsb(to, from);
  for (size_t at = 0; at < kBlock; at += 64) _mm_clflushopt(const_cast<char*>(from + at));
}

// These send a file over and over.
int file;
size_t file_bytes;
size_t position;

off_t advance() {
  const size_t at = position;
  position = (position + kBlock) % file_bytes;
  return static_cast<off_t>(at);
}
void by_pread(char* to, const char* /*from*/) {
  if (pread(file, to, kBlock, advance()) < 0) perror("pread");
}
void by_pread_and_copy(char* to, const char* from) {
  alignas(4096) static char local[kBlock];
  by_pread(local, from);
  movsb(to, local);
}
void by_mapping(char* to, const char* /*from*/) {
  static char* map;
  const size_t window = std::min<size_t>(file_bytes, 2 << 20);
  const off_t at = advance();
  if (at % window == 0)
    map = static_cast<char*>(mmap(nullptr, window, PROT_READ, MAP_SHARED | MAP_POPULATE, file, at));
  movsb(to, map + at % window);
  if (position % window == 0) munmap(map, window);
}

void pin(int cpu) {
  cpu_set_t set{};
  CPU_SET(cpu, &set);
  sched_setaffinity(0, sizeof set, &set);
}
double seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

struct Shared {
  alignas(64) std::atomic<size_t> ball;
  alignas(64) std::atomic<size_t> written;
  alignas(64) std::atomic<size_t> read;
  alignas(512) char ring[256][kBlock];
};
struct Result {
  bool far;
  double gigabytes_per_second;
};

Result run(Shared& shared, Copy in, Copy out, size_t blocks, int first, int second) {
  constexpr size_t kCount = 8192;
  constexpr size_t kTrips = 2000;
  alignas(4096) static char own[4][kBlock];
  shared.ball = shared.written = shared.read = position = 0;
  pin(second);
  const bool is_reader = fork() == 0;
  if (!is_reader) pin(first);
  for (size_t n = 0; n < std::max<size_t>(blocks, 4); ++n) movsb(own[n % 4], shared.ring[n]);
  double begun = 0;
  for (size_t n = is_reader ? 1 : 0; n <= 2 * kTrips; n += 2) {
    while (shared.ball != n) {
    }
    shared.ball = n + 1;
    if (n == 2) begun = seconds();
  }
  const double start = seconds();
  for (size_t n = 0; is_reader && n < kCount; shared.read = ++n) {
    while (shared.written == n) _mm_pause();
    out(own[n % 4], shared.ring[n % blocks]);
  }
  if (is_reader) _exit(0);
  for (size_t n = 0; n < kCount; shared.written = ++n) {
    while (n - shared.read == blocks) _mm_pause();
    in(shared.ring[n % blocks], own[n % 4]);
  }
  const Result result{(start - begun) / kTrips > 250e-9, kCount * kBlock / (seconds() - start) / 1e9};
  wait(nullptr);
  return result;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 6) return puts("The arguments are at the top of the source."), 2;
  const int low = std::stoi(argv[1]);
  const int cpus = std::stoi(argv[2]) - low + 1;
  const size_t blocks = std::clamp<size_t>(std::stoul(argv[3]) * 1024 / kBlock, 1, 256);
  const std::vector<char> content(file_bytes = std::stoul(argv[4]) * 1024, 1);
  file = open(argv[5], O_TMPFILE | O_RDWR, 0600);
  if (write(file, content.data(), content.size()) < 0) return perror(argv[5]), 1;
  auto& shared = *static_cast<Shared*>(
      mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  const struct {
    const char* name;
    Copy in, out;
  } ways[] = {{"rep movsb", movsb, movsb},
              {"AVX-512", avx512, avx512},
              {"streaming stores", streaming, movsb},
              {"reader prefetches", movsb, prefetch_source},
              {"writer prefetches", own_target, movsb},
              {"reader flushes", movsb, flush_source},
              {"file: pread", by_pread, movsb},
              {"file: pread, copy", by_pread_and_copy, movsb},
              {"file: mapping", by_mapping, movsb}};
  for (const auto& way : ways) {
    std::vector<double> rates[2];
    for (int turn = 0; turn < cpus * (cpus - 1) && turn < 16; ++turn) {
      const Result result =
          run(shared, way.in, way.out, blocks, low + turn % cpus, low + (turn + 1 + turn / cpus) % cpus);
      rates[result.far ? 1 : 0].push_back(result.gigabytes_per_second);
    }
    printf("%-18s", way.name);
    for (const int far : {0, 1}) {
      std::vector<double>& all = rates[far];
      std::ranges::sort(all);
      printf("  %s %4.1f GB/s (%2zu runs)", far != 0 ? "far" : "near", all.empty() ? 0 : all[all.size() / 2],
             all.size());
    }
    puts("");
    fflush(stdout);
  }
}
