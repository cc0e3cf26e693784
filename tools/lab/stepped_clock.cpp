// Preloaded into the agents of a rigged lab. It shifts their wall clock by the seconds in the file that
// NEARWIRE_LAB_CLOCK names, so that a host's clock can step while the machine's stays as it is.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

const std::atomic<int64_t>* shift = nullptr;

[[gnu::constructor]] void map_shift() {
  const char* path = std::getenv("NEARWIRE_LAB_CLOCK");  // NOLINT(concurrency-mt-unsafe)
  const int file = path != nullptr ? open(path, O_RDONLY | O_CLOEXEC) : -1;
  void* mapped = mmap(nullptr, sizeof *shift, PROT_READ, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) std::abort();
  shift = static_cast<const std::atomic<int64_t>*>(mapped);
  close(file);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int clock_gettime(clockid_t clock, timespec* time) {
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (result == 0 && shift != nullptr && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
    time->tv_sec += *shift;
  return result;
}
