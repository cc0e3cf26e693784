// A call that waits for a page of the program's memory holds up nothing but its own socket. And the guest's
// memory gives nothing away that the kernel's would not.
#include <linux/userfaultfd.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "harness/run.hpp"

namespace nearwire::differential {
namespace {

constexpr size_t kPage = 4096;

// A page that no thread can touch until `fill` is called.
class LatePage {
 public:
  LatePage() {
    uffdio_api api{UFFD_API, 0, 0};
    uffdio_register range{{reinterpret_cast<uintptr_t>(bytes), kPage}, UFFDIO_REGISTER_MODE_MISSING, 0};
    must(ioctl(faults_, UFFDIO_API, &api), "UFFDIO_API");
    must(ioctl(faults_, UFFDIO_REGISTER, &range), "UFFDIO_REGISTER");
  }

  void await_fault() const {
    uffd_msg fault{};
    must(TEMP_FAILURE_RETRY(read(faults_, &fault, sizeof fault)), "read");
  }

  void fill(std::string content) const {
    content.resize(kPage);
    uffdio_copy copy{reinterpret_cast<uintptr_t>(bytes), reinterpret_cast<uintptr_t>(content.data()), kPage,
                     0, 0};
    must(ioctl(faults_, UFFDIO_COPY, &copy), "UFFDIO_COPY");
  }

  char* const bytes =
      static_cast<char*>(mmap(nullptr, kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));

 private:
  const int faults_ = must(syscall(SYS_userfaultfd, O_CLOEXEC), "userfaultfd");
};

// All that the thread which fetches the page might do first.
void use_the_rest_of_the_process(const Pair& other) {
  if (run.state == State::kRings) migrate();
  warm_up(other.a, other.b);
  EXPECT_EQ(exit_status(in_child([] {})), 0);
  const Pair third = new_pair();
  close(third.a);
  close(third.b);
}

HUGE_CASE(PageFaults, InAWriteHoldUpNothingElse) {
  const Pair other = new_pair();
  const LatePage page;
  std::jthread writer([&] { EXPECT_EQ(write(a, page.bytes, 5), 5); });
  page.await_fault();
  use_the_rest_of_the_process(other);
  page.fill("hello");
  writer.join();
  EXPECT_TAKES(b, "hello");
  warm_up(a, b);
}

HUGE_CASE(PageFaults, InAReadHoldUpNothingElse) {
  const Pair other = new_pair();
  const LatePage page;
  put(a, "hello world");
  std::jthread reader([&] { EXPECT_EQ(read(b, page.bytes, 5), 5); });
  page.await_fault();
  use_the_rest_of_the_process(other);
  page.fill("");
  reader.join();
  EXPECT_STREQ(page.bytes, "hello");
  EXPECT_TAKES(b, " world");
  warm_up(a, b);
}

HUGE_CASE(PageFaults, AWriteOutlastsTheCloseOfItsSocket) {
  const LatePage page;
  std::jthread writer([&] { EXPECT_EQ(write(a, page.bytes, 5), 5); });
  page.await_fault();
  EXPECT_GIVES(close(a), 0);
  const Pair reuses_the_number = new_pair();
  page.fill("hello");
  writer.join();
  EXPECT_TAKES(b, "hello");
  EXPECT_GIVES(read(b, scratch, 1), 0);
  EXPECT_GIVES(mask(reuses_the_number.b, kIn), 0);
}

HUGE_CASE(PageFaults, InAWriteDoNotHoldUpDup2) {
  const LatePage page;
  std::jthread writer([&] { EXPECT_EQ(write(a, page.bytes, 5), 5); });
  page.await_fault();
  EXPECT_GIVES(dup2(unix_pair().a, a), a);
  page.fill("hello");
  writer.join();
  EXPECT_TAKES(b, "hello");
  EXPECT_GIVES(read(b, scratch, 1), 0);
}

// Whether a core file would have the text, other than in this function's own copy.
bool is_in_dumped_memory(std::string_view text) {
  std::ifstream maps("/proc/self/smaps");
  std::string_view range;
  for (std::string line; std::getline(maps, line);) {
    uintptr_t start = 0;
    uintptr_t end = 0;
    char dash = 0;
    if (std::istringstream(line) >> std::hex >> start >> dash >> end && dash == '-')
      range = {reinterpret_cast<const char*>(start), end - start};
    const bool is_dumped = line.starts_with("VmFlags:") && line.find(" wr ") != std::string::npos &&
                           line.find(" dd ") == std::string::npos;
    for (size_t at = is_dumped ? range.find(text) : std::string::npos; at != std::string::npos;
         at = range.find(text, at + 1)) {
      if (range.data() + at != text.data()) return true;
    }
  }
  return false;
}

HUGE_CASE(Memory, ACoreWouldHaveNoUnreadByte) {
  std::string secret(64, 0);
  for (size_t index = 0; index < secret.size(); ++index)
    secret[index] = static_cast<char>(getpid() + index * index);
  put(a, secret);
  EXPECT_FALSE(is_in_dumped_memory(secret));
  if (run.state == State::kRings) migrate();
  EXPECT_GIVES(mask(b, kIn), kIn);
  EXPECT_EQ(exit_status(in_child([&] { EXPECT_FALSE(mask(b, kIn) != kIn || is_in_dumped_memory(secret)); })),
            0);
  EXPECT_FALSE(is_in_dumped_memory(secret));
  EXPECT_GIVES(read(b, scratch, secret.size()), secret.size());
  EXPECT_TRUE(is_in_dumped_memory(secret));
}

HUGE_CASE(Memory, LeavingTheRingsNeedsNone) {
  put(a, "unread");
  const rlimit none{0, RLIM_INFINITY};
  const rlimit all{RLIM_INFINITY, RLIM_INFINITY};
  if (run.state == State::kRings) migrate();  // which the guest learns of at its next call
  must(setrlimit(RLIMIT_AS, &none), "setrlimit");
  const ssize_t count = read(b, scratch, sizeof scratch);
  must(setrlimit(RLIMIT_AS, &all), "setrlimit");
  EXPECT_EQ(std::string_view(scratch, std::max<ssize_t>(count, 0)), "unread");
  warm_up(a, b);
}

}  // namespace
}  // namespace nearwire::differential
