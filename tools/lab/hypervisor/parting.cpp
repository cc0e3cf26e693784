// A frozen thread cannot make system calls for a tracer. So every thread of the VM is first held with ptrace,
// then the cgroup is thawed for the work, and frozen again before they are let go.
#include "lab/hypervisor/parting.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <future>

#include "base/error.hpp"
#include "base/files.hpp"
#include "lab/hypervisor/copy.hpp"
#include "lab/hypervisor/remap.hpp"
#include "lab/wait.hpp"

namespace nearwire::lab {
namespace {

struct Process {
  std::vector<pid_t> threads;
  pid_t viewer = 0;  // one that has not ended
  Mapping vdso;
  std::vector<Mapping> mappings;  // of channels, as are the files
  std::vector<OpenFile> files;

  [[nodiscard]] bool has_channels() const { return !mappings.empty() || !files.empty(); }
};

Process survey(pid_t id) {
  Process process;
  process.threads = threads_of(id);
  for (const pid_t thread : process.threads) {
    for (Mapping& mapping : mappings_of(thread)) {
      process.viewer = thread;
      if (mapping.path == "[vdso]") process.vdso = mapping;
      if (mapping.shared && is_channel(mapping.path)) process.mappings.push_back(std::move(mapping));
    }
    if (process.viewer == 0) continue;
    if (!process.mappings.empty()) add_advice(thread, process.mappings);
    process.files = open_files_of(thread);
    std::erase_if(process.files, [](const OpenFile& file) { return !is_channel(file.path); });
    break;
  }
  return process;
}

bool has_ended(pid_t thread) {
  return read_proc(thread, "maps").empty();
}

// Ignores a failure that came of the process being killed.
template <typename Work>
void on_living(const Process& process, const Work& work) {
  try {
    work();
  } catch (const ThreadEnded&) {  // NOLINT(bugprone-empty-catch): a killed process shares nothing
  } catch (const std::runtime_error&) {
    // Its threads end one by one, so the failure can come before the last has let go of its memory.
    if (!wait_until(std::chrono::seconds(1), [&] { return has_ended(process.viewer); })) throw;
  }
}

// A vfork parent stops only when its child has left their one address space.
bool waits_for_vfork_child(pid_t thread) {
  const std::string waiting_in = read_proc(thread, "wchan");
  return waiting_in == "kernel_clone" || waiting_in == "wait_for_vfork_done";
}

class Parting {
 public:
  explicit Parting(const Cgroup& vm) : vm_(vm) {
    for (const pid_t id : vm.processes()) processes_.push_back(survey(id));
    for (Process& process : processes_) on_living(process, [&] { open_originals(process); });
  }

  Parted run() {
    if (channels_.empty()) return {};
    copy_all();
    for (Process& process : processes_) hold(process);
    vm_.thaw();
    try {
      for (const Process& process : processes_) {
        if (process.has_channels()) on_living(process, [&] { replace(process); });
      }
    } catch (...) {
      vm_.begin_freeze();
      throw;
    }
    vm_.begin_freeze();
    for (const Process& process : skipped_) require_parted(process);
    parted_.channels = channels_.size();
    for (const auto& [inode, channel] : channels_) parted_.copied_bytes += channel.copied_bytes;
    return parted_;
  }

 private:
  struct Channel {
    base::Descriptor original;
    base::Descriptor copy;
    std::string name;
    uint64_t copied_bytes = 0;
    bool is_open = false;  // some process has a descriptor for it, and will make the copy's memfd itself
  };

  Channel& open_original(const std::string& link, std::string_view path) {
    base::Descriptor file = base::open_file(link, O_RDONLY);
    struct stat identity {};
    base::check(fstat(file.get(), &identity), "examining {}", link);
    require_sealed(file.get(), memfd_name(path));
    Channel& channel = channels_[identity.st_ino];
    channel.original = std::move(file);
    channel.name = memfd_name(path);
    return channel;
  }

  void open_originals(const Process& process) {
    for (const Mapping& mapping : process.mappings) {
      if (channels_.contains(mapping.inode)) continue;
      open_original(fmt::format("/proc/{}/map_files/{:x}-{:x}", process.viewer, mapping.start, mapping.end),
                    mapping.path);
    }
    for (const OpenFile& file : process.files)
      open_original(link_to(process, file), file.path).is_open = true;
  }

  void copy_all() {
    std::vector<Channel*> mapped_only;
    for (auto& [inode, channel] : channels_) {
      if (!channel.is_open) mapped_only.push_back(&channel);
    }
    constexpr size_t kWorthAThread = 32;
    for_each_at_once(
        mapped_only, [&](Channel* channel) { fill(*channel, make_memfd(channel->name)); },
        std::min<size_t>(4, 1 + mapped_only.size() / kWorthAThread));
  }

  static std::string link_to(const Process& process, const OpenFile& file) {
    return fmt::format("/proc/{}/fd/{}", process.viewer, file.descriptor);
  }

  void hold(Process& process) {
    std::erase_if(process.threads, [&](pid_t thread) {
      if (tracer_.hold(thread)) return false;
      if (process.has_channels() && !has_ended(thread)) {
        base::fail("cannot trace thread {} to part its memory: is a debugger attached?", thread);
      }
      return true;
    });
  }

  void replace(const Process& process) {
    pid_t stopped = 0;
    const bool decided = wait_until(std::chrono::seconds(5), [&] {
      stopped = tracer_.stopped_among(process.threads);
      return stopped != 0 || std::ranges::all_of(process.threads, [](pid_t thread) {
               return waits_for_vfork_child(thread) || has_ended(thread);
             });
    });
    if (!decided) base::fail("no thread of process {} stopped within 5 s", process.viewer);
    if (stopped == 0) return skipped_.push_back(process);

    Borrowed thread(tracer_, stopped, find_system_call(stopped, process.vdso.start, process.vdso.end));
    // First, so that such a descriptor's copy can be the one that is mapped.
    for (const OpenFile& file : process.files) {
      Channel& channel = open_original(link_to(process, file), file.path);
      fill(channel, replace_descriptor(thread, file.descriptor, channel.name));
      ++parted_.descriptors;
    }
    if (process.mappings.empty()) return;
    replace_mappings(thread, process.mappings, [&](const Mapping& mapping) {
      Channel& channel = channels_.at(mapping.inode);
      if (!channel.copy) fill(channel, make_memfd(channel.name));
      return channel.copy.get();
    });
    parted_.mappings += process.mappings.size();
  }

  static void fill(Channel& channel, base::Descriptor copy) {
    channel.copied_bytes += copy_channel(channel.original.get(), channel.name, copy.get());
    if (!channel.copy) channel.copy = std::move(copy);
  }

  // A vfork parent's mappings were replaced through its child. Its descriptors cannot be.
  void require_parted(const Process& process) const {
    const Process now = survey(process.viewer);
    const auto original = [&](const Mapping& mapping) { return channels_.contains(mapping.inode); };
    if (!now.files.empty() || std::ranges::any_of(now.mappings, original)) {
      base::fail("process {} holds a channel while it waits in vfork", process.viewer);
    }
  }

  const Cgroup& vm_;
  std::vector<Process> processes_;
  std::vector<Process> skipped_;
  std::map<ino_t, Channel> channels_;
  Tracer tracer_;
  Parted parted_;
};

// Each channel takes two descriptors. The table is grown at once, since in a process with threads every
// growth waits for a grace period of the kernel's.
void make_room_for_descriptors() {
  rlimit limit{};
  base::check(getrlimit(RLIMIT_NOFILE, &limit), "reading the limit on descriptors");
  limit.rlim_cur = limit.rlim_max;
  base::check(setrlimit(RLIMIT_NOFILE, &limit), "raising the limit on descriptors");
  constexpr rlim_t kPlenty = 8192;
  close(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, std::min(limit.rlim_cur, kPlenty) - 1));
}

}  // namespace

Parted part_memory(const Cgroup& vm) {
  make_room_for_descriptors();
  return std::async(std::launch::async, [&] { return Parting(vm).run(); }).get();
}

}  // namespace nearwire::lab
