#include "agent/processes/process.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <sstream>

#include "base/files.hpp"
#include "protocol/wire/backstop.h"

namespace nearwire::agent {
namespace {

std::atomic<uint64_t> failures = 0;

base::Descriptor open_at(int folder, const std::string& name, int flags = O_RDONLY) {
  base::Descriptor file(openat(folder, name.c_str(), flags | O_CLOEXEC));
  if (!file && (errno == EMFILE || errno == ENFILE || errno == ENOMEM)) ++failures;
  return file;
}

std::vector<Numbered> numbers_in(const base::Descriptor& folder, size_t most = SIZE_MAX) {
  std::vector<Numbered> numbers;
  alignas(dirent64) std::array<char, 16384> buffer;
  for (ssize_t size = 0;
       numbers.size() < most && (size = getdents64(folder.get(), buffer.data(), buffer.size())) > 0;) {
    for (ssize_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer.data() + offset);
      const std::string_view name = entry->d_name;
      if (int number = 0; std::from_chars(name.begin(), name.end(), number).ec == std::errc{}) {
        numbers.push_back({number, entry->d_ino});
      }
      offset += entry->d_reclen;
    }
  }
  return numbers;
}

std::optional<Located> locate_task(pid_t task) {
  // Reading the link is several times cheaper than following it, which makes an inode.
  constexpr std::string_view kPrefix = "net:[";
  std::array<char, 32> link{};
  if (readlink(fmt::format("/proc/{}/ns/net", task).c_str(), link.data(), link.size() - 1) < 0) return {};
  return Located{task, std::strtoull(link.data() + kPrefix.size(), nullptr, 10)};
}

bool has_memory(const Process& process, const std::string& task_folder = ".") {
  return std::strtoull(process.read(task_folder + "/statm").c_str(), nullptr, 10) != 0;
}

}  // namespace

uint64_t failed_looks() {
  return failures;
}

std::vector<Numbered> all_processes() {
  return numbers_in(open_at(AT_FDCWD, "/proc"));
}

pid_t newest_task() {
  const std::string load = base::read_file("/proc/loadavg");
  return std::stoi(load.substr(load.rfind(' ')));
}

std::optional<Located> locate(pid_t pid) {
  if (const auto located = locate_task(pid)) return located;
  for (const auto& [task, inode] : numbers_in(open_at(AT_FDCWD, fmt::format("/proc/{}/task", pid)))) {
    if (const auto located = locate_task(task)) return located;
  }
  return std::nullopt;
}

std::vector<Located> live_processes() {
  std::vector<Located> all;
  for (const auto& [pid, inode] : all_processes()) {
    if (const auto located = locate(pid)) all.push_back(*located);
  }
  return all;
}

Process::Process(pid_t pid) : pid_(pid), folder_(open_at(AT_FDCWD, fmt::format("/proc/{}", pid))) {}

std::string Process::read(const std::string& file) const {
  const base::Descriptor source = open_at(folder_.get(), file);
  std::string text;
  std::array<char, 4096> buffer;
  for (ssize_t size = 0; (size = ::read(source.get(), buffer.data(), buffer.size())) > 0;) {
    text.append(buffer.data(), size);
  }
  return text;
}

std::optional<Process::Socket> Process::socket_at(int descriptor) const {
  // Without AT_STATX_DONT_SYNC, a file on FUSE or NFS could make this wait.
  struct statx file {};
  if (statx(folder_.get(), fmt::format("fd/{}", descriptor).c_str(), AT_STATX_DONT_SYNC,
            STATX_TYPE | STATX_INO | STATX_UID, &file) != 0) {
    return std::nullopt;
  }
  // A socket's name in a file system has the same type, and an inode number that its maker could choose.
  static const dev_t socket_system = [] {
    struct stat own {};
    fstat(base::Descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)).get(), &own);
    return own.st_dev;
  }();
  if (makedev(file.stx_dev_major, file.stx_dev_minor) != socket_system) return std::nullopt;
  return Socket{file.stx_ino, file.stx_uid};
}

bool Process::has_terminal_at(int descriptor) const {
  std::array<char, 16> link{};
  if (readlinkat(folder_.get(), fmt::format("fd/{}", descriptor).c_str(), link.data(), link.size()) < 0)
    return false;
  const std::string_view path(link.data(), link.size());
  return path.starts_with("/dev/tty") || path.starts_with("/dev/pts/") || path.starts_with("/dev/console");
}

void Process::each_descriptor(const std::function<void(int, std::string_view)>& visit, size_t most) const {
  const base::Descriptor table = open_at(folder_.get(), "fd");
  std::array<char, 64> link;
  for (const auto& [descriptor, inode] : numbers_in(table, most)) {
    const ssize_t size =
        readlinkat(table.get(), std::to_string(descriptor).c_str(), link.data(), link.size());
    if (size > 0) visit(descriptor, {link.data(), static_cast<size_t>(size)});
  }
}

pid_t Process::status_field(const char* name) const {
  const std::string status = read("status");
  const std::string label = fmt::format("\n{}:", name);
  const size_t field = status.find(label);
  return field == std::string::npos ? 0 : std::stoi(status.substr(field + label.size()));
}

std::vector<pid_t> Process::children() const {
  std::vector<pid_t> children;
  for (const auto& [task, inode] : numbers_in(open_at(folder_.get(), "task"))) {
    std::istringstream list(read(fmt::format("task/{}/children", task)));
    for (pid_t child = 0; list >> child;) children.push_back(child);
  }
  return children;
}

std::vector<Process::Memfd> Process::memfds() const {
  constexpr std::string_view kPrefix = "/memfd:";
  std::vector<Memfd> memfds;
  std::istringstream maps(read("maps"));
  for (std::string line; std::getline(maps, line);) {
    if (line.find("/memfd:nearwire-") == std::string::npos) continue;
    std::istringstream fields(line);
    uint64_t start = 0;
    uint64_t end = 0;
    uint64_t offset = 0;
    ino_t inode = 0;
    char dash = 0;
    std::string access;
    std::string ignored;
    std::string path;
    fields >> std::hex >> start >> dash >> end >> access >> offset >> ignored >> std::dec >> inode >> path;
    if (access.ends_with('s') && offset == 0 && path.starts_with(kPrefix)) {
      memfds.push_back({path.substr(kPrefix.size()), fmt::format("{:x}-{:x}", start, end), inode});
    }
  }
  return memfds;
}

base::Descriptor Process::open(const Memfd& memfd) const {
  // A mapping is opened by its range, which changes when it grows. An honest one grows only a few times.
  constexpr int kTries = 8;
  std::string range = memfd.range;
  for (int tries = 0; tries < kTries; ++tries) {
    base::Descriptor file = open_at(folder_.get(), "map_files/" + range, O_RDWR | O_NONBLOCK);
    struct statx opened {};
    if (file && statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &opened) == 0 &&
        opened.stx_ino == memfd.inode) {
      return file;
    }
    const std::vector<Memfd> now = memfds();
    const auto same = std::ranges::find(now, memfd.inode, &Memfd::inode);
    if (same == now.end() || same->range == range) break;
    range = same->range;
  }
  return {};
}

bool Process::is_ending() const {
  constexpr int kFieldsBeforeFlags = 6;  // after the name
  constexpr unsigned kExiting = 4;       // PF_EXITING
  const uint64_t failures_before = failed_looks();
  for (const Numbered& thread : numbers_in(open_at(folder_.get(), "task"))) {
    const std::string stat = read(fmt::format("task/{}/stat", thread.number));
    std::istringstream fields(stat.substr(stat.rfind(')') + 1));
    std::string ignored;
    for (int field = 0; field < kFieldsBeforeFlags; ++field) fields >> ignored;
    if (unsigned flags = 0; fields >> flags && (flags & kExiting) == 0) return false;
  }
  return failed_looks() == failures_before;
}

// The first thread may end long before the others.
bool Process::has_exited() const {
  const uint64_t failures_before = failed_looks();
  const auto lives = [this](const Numbered& thread) {
    return has_memory(*this, fmt::format("task/{}", thread.number));
  };
  return !has_memory(*this) && std::ranges::none_of(numbers_in(open_at(folder_.get(), "task")), lives) &&
         failed_looks() == failures_before;
}

// Every process has some mapping, so an empty list is a refusal.
bool Process::has_unmapped(ino_t memfd) const {
  const uint64_t failures_before = failed_looks();
  const std::string maps = read("maps");
  return !maps.empty() && maps.find(fmt::format(" {} ", memfd)) == std::string::npos && has_memory(*this) &&
         failed_looks() == failures_before;
}

base::Descriptor Process::pidfd() const {
  base::Descriptor pidfd(static_cast<int>(syscall(SYS_pidfd_open, pid_, 0)));
  // If the process's folder in /proc has gone, the pidfd may be of another process with the same id.
  return faccessat(folder_.get(), "stat", F_OK, 0) == 0 ? std::move(pidfd) : base::Descriptor();
}

base::Descriptor Process::borrow(int descriptor) const {
  return Lender(*this).borrow(descriptor);
}

// A process whose first thread has ended lends only through another, which needs Linux 6.9.
Lender::Lender(pid_t pid) : class_(pid) {
  constexpr int kOfThread = O_EXCL;  // PIDFD_THREAD
  const std::optional<Located> located = locate(pid);
  if (!located) return;
  pidfd_.reset(static_cast<int>(syscall(SYS_pidfd_open, located->task, 0)));
  if (!pidfd_) pidfd_.reset(static_cast<int>(syscall(SYS_pidfd_open, located->task, kOfThread)));
}

base::Descriptor Lender::borrow(int descriptor) const {
  base::Descriptor loan(
      static_cast<int>(syscall(SYS_pidfd_getfd, pidfd_.get(), descriptor, 0, BACKSTOP_AGENTS_TAKE)));
  if (loan) class_.put_back();
  return loan;
}

}  // namespace nearwire::agent
