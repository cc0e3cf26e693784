#include "front/loader/disguise.hpp"

#include <fcntl.h>

#include <algorithm>
#include <charconv>
#include <climits>
#include <string_view>

#include "front/common/system.hpp"
#include "guest/sys/fault_signals.hpp"

namespace nearwire::front {
namespace {

// A path that is cut short if it does not fit.
template <size_t kSize>
class Path {
 public:
  Path& operator<<(std::string_view text) {
    const size_t count = std::min(text.size(), kSize - 1 - size_);
    std::copy_n(text.data(), count, text_ + size_);
    size_ += count;
    return *this;
  }
  Path& operator<<(long number) {
    size_ = std::to_chars(text_ + size_, text_ + kSize - 1, number).ptr - text_;
    return *this;
  }
  void read_link(const char* link) { size_ = std::max(sys(SYS_readlink, link, text_, kSize - 1), 0L); }

  [[nodiscard]] const char* text() const { return text_; }
  [[nodiscard]] long size() const { return static_cast<long>(size_); }

 private:
  char text_[kSize] = {};
  size_t size_ = 0;
};

using ShortPath = Path<32>;

Path<PATH_MAX> program_path;

bool readable(const char* address) {
  char byte = 0;
  return guest::copy_from_outside(&byte, address, 1);
}

// Where `path` goes on after `prefix`, or null. Its first byte is known to be readable.
const char* after(const char* path, std::string_view prefix) {
  for (const char expected : prefix) {
    if (*path++ != expected) return nullptr;
    if (expected != 0 && reinterpret_cast<uintptr_t>(path) % kPage == 0 && !readable(path)) return nullptr;
  }
  return path;
}

bool equals(const char* path, const char* text) {
  return after(path, {text, std::string_view(text).size() + 1}) != nullptr;
}

bool names_program(const char* path) {
  const char* rest = after(path, "/proc/");
  if (rest == nullptr || program_path.size() == 0) return false;
  return equals(rest, "self/exe") || equals(rest, "thread-self/exe") ||
         (*rest >= '1' && *rest <= '9' && equals(rest, (ShortPath() << sys(SYS_getpid) << "/exe").text()));
}

int path_argument(long number) {
  switch (number) {
    case SYS_open:
    case SYS_stat:
    case SYS_readlink:
    case SYS_execve:
      return 0;
    case SYS_openat:
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_readlinkat:
    case SYS_execveat:
      return 1;
    default:
      return -1;
  }
}

bool follows_link(const guest::Call& call) {
  switch (call.number) {
    case SYS_open:
      return (call.arg[1] & O_NOFOLLOW) == 0;
    case SYS_openat:
      return (call.arg[2] & O_NOFOLLOW) == 0;
    case SYS_newfstatat:
      return (call.arg[3] & AT_SYMLINK_NOFOLLOW) == 0;
    case SYS_statx:
      return (call.arg[2] & AT_SYMLINK_NOFOLLOW) == 0;
    default:
      return true;
  }
}

bool reads_link(const guest::Call& call) {
  return call.number == SYS_readlink || call.number == SYS_readlinkat;
}

// The real call checks the arguments. What it wrote beyond the answer's length is cleared, for callers that
// count on a buffer that they had zeroed.
long read_link(const guest::Call& call, const long* arguments) {
  const long written = guest::make(call);
  if (written < 0) return written;
  auto* buffer = reinterpret_cast<char*>(arguments[1]);
  const long size = std::min<long>(program_path.size(), static_cast<int>(arguments[2]));
  std::fill_n(buffer, written, 0);
  std::copy_n(program_path.text(), size, buffer);
  return size;
}

}  // namespace

void start_disguise(int program) {
  program_path.read_link((ShortPath() << "/proc/self/fd/" << program).text());
}

bool takes_path(long number) {
  return path_argument(number) >= 0;
}

bool correct_path(guest::Call& call) {
  long& argument = call.arg[path_argument(call.number)];
  const auto* path = guest::pointer<const char>(argument);
  if (path == nullptr || !readable(path) || !names_program(path) || !follows_link(call)) return false;
  if (!reads_link(call)) argument = guest::word(program_path.text());
  return true;
}

long make_corrected(const guest::Call& call) {
  return reads_link(call) ? read_link(call, call.arg + path_argument(call.number)) : guest::make(call);
}

}  // namespace nearwire::front
