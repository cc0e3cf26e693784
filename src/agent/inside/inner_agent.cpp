#include "agent/inside/inner_agent.hpp"

#include <sys/resource.h>
#include <systemd/sd-daemon.h>

#include <asio/signal_set.hpp>

#include "agent/fleet/message.hpp"
#include "agent/inside/listing.hpp"
#include "agent/local/orphans.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"
#include "protocol/channel/host.hpp"

namespace nearwire::agent::inside {
namespace {

constexpr VmId kVm{1};
constexpr const char* kName = serial::kOwnName;
constexpr int kNiceness = -10;  // a partner's error is due in time, however busy the VM is
constexpr int64_t kMostLetters = 131072;
constexpr std::chrono::milliseconds kBetweenReads{50};  // while the port has no host
constexpr std::chrono::milliseconds kBetweenCounts{500};

base::Descriptor open_port() {
  std::error_code no_ports;
  for (const auto& port : std::filesystem::directory_iterator("/sys/class/virtio-ports", no_ports)) {
    const auto name = port.path() / "name";
    if (exists(name) && base::read_file(name) == fmt::format("{}\n", serial::kPortName))
      return base::open_file("/dev" / port.path().filename(), O_RDWR);
  }
  base::fail("this VM has no virtio-serial port named {}", serial::kPortName);
}

std::shared_ptr<Share> share_of(int64_t capacity) {
  return std::make_shared<Share>(std::make_shared<Quota>(capacity));
}

std::string lasting_key(const std::filesystem::path& file) {
  if (!exists(file)) base::replace_file(file, LeaseSigner::make_key());
  return base::read_file(file);
}

}  // namespace

InnerAgent::InnerAgent(asio::io_context& loop, const std::filesystem::path& folder)
    : unread_port_(open_port()),
      rota_(loop, [](Clock::duration) {}),
      totals_(base::Descriptor(memfd_create("nearwire-totals", MFD_CLOEXEC)).get()),
      netns_(std::make_shared<Netns>("/proc/self/ns/net")),
      signer_(lasting_key(folder / "lease-key")),
      local_(rota_, totals_, signer_, std::bind_front(&InnerAgent::pass_on, this)),
      slices_(loop, folder / "slices", std::bind_front(&InnerAgent::tell_host, this)),
      saved_(loop, netns_->descriptor.get(), folder / "saved-sockets"),
      check_(loop, netns_->descriptor.get(), std::bind_front(&InnerAgent::tell_host, this)),
      sealing_(loop),
      next_read_(loop),
      next_count_(loop) {
  local_.hear(to_local::AddVm{kVm, kName, netns_, share_of(sysconf(_SC_OPEN_MAX)), share_of(kMostLetters)});
  local_.hear(to_local::Recover{{{kVm, 0}}});
  seal_channels(slices_.granted());
  const auto read_later = [this](serial::Lines::End) {
    lose_host();
    next_read_.expires_after(kBetweenReads);
    next_read_.async_wait([this](std::error_code cancelled) {
      if (cancelled) return;
      say_that_host_is_lost();
      port_->read();
    });
  };
  port_ = std::make_shared<serial::Lines>(
      rota_, std::move(unread_port_),
      serial::Lines::Handlers{std::bind_front(&InnerAgent::hear, this), read_later});
  port_->read();
  count_now_and_then();
}

// A host that has gone may have left half a line.
void InnerAgent::hear(std::string_view line) try {
  if (line.empty()) return;
  auto message = serial::decode<serial::ToVm>(line);
  const auto act_on = [this](auto& one) {
    if constexpr (requires { one.vm; }) one.vm = kVm;
    if constexpr (requires { this->act(one); }) {
      act(one);
    } else {
      local_.hear(std::move(one));
    }
  };
  if (has_host_ || std::holds_alternative<serial::Hello>(message) ||
      std::holds_alternative<serial::Sync>(message))
    std::visit(act_on, message);
} catch (const std::exception& error) {
  log::warning("message_not_obeyed", {{"error", error.what()}});
}

void InnerAgent::act(const serial::Hello& message) {
  lose_host();
  const serial::Hello own{nonce_ = message.nonce};
  has_host_ = message == own;
  port_->write("");
  port_->write(serial::encode<serial::ToHost>(own));
  tell_host(serial::Booted{fleet::hash_of(base::read_file("/proc/sys/kernel/random/boot_id"))});
}

void InnerAgent::act(const serial::Sync& message) {
  nonce_ = message.nonce;
  if (!has_host_) return say_that_host_is_lost();
  sealing_.add([] {}, [this, message](const auto&) { tell_host(serial::Synced{message.ticket, {}}); });
}

void InnerAgent::act(const serial::List& message) {
  list_connections(local_.site(kVm), message.ticket, std::bind_front(&InnerAgent::tell_host, this));
}

void InnerAgent::act(const serial::Recall& message) {
  local_.hear(to_local::Recall{message.session, keep(message.slots), ends_of(message.slots).at(0)});
}

void InnerAgent::act(const serial::Wake& message) {
  local_.hear(to_local::Wake{message.session, keep(message.slots), ends_of(message.slots).at(0)});
}

void InnerAgent::act(const serial::Probe& message) {
  local_.hear(to_local::Probe{message.session, message.slots.channel, keep(message.slots),
                              ends_of(message.slots), message.patience_ms});
}

void InnerAgent::act(const serial::Widen& message) {
  local_.hear(
      to_local::Widen{message.session, keep(message.slots), ends_of(message.slots).at(0), message.request});
}

void InnerAgent::act(const serial::BeginSeal& message) {
  local_.hear(to_local::BeginSeal{message.session, keep(message.slots), ends_of(message.slots),
                                  message.slots.channel, static_cast<int>(message.side)});
}

// The broker's own futex calls reach nobody in this kernel.
void InnerAgent::act(const to_local::EndSeal& message) {
  if (!slices_.assigned().contains(message.channel)) return;
  for (auto [each, end] = slices_.assigned().equal_range(message.channel); each != end; ++each) {
    channel::Channel& memory = each->second->file->memory();
    for (uint32_t slot = channel::slots_ever_given(memory); slot-- > 0;)
      wake_sleepers(memory.slots[slot].ring[each->second->side].sleeping);
  }
  local_.hear(message);
  slices_.end(message.channel);
}

void InnerAgent::act(const to_local::OpenDoor& message) {
  local_.hear(to_local::TakeDoor{kVm, netns_->listen(wire::kAgentAddress, kName)});
  local_.hear(message);
  local_.hear(to_local::SealOrphans{kVm, 0});  // which tells the processes to call
}

void InnerAgent::act(to_local::Examine& message) {
  saved_.note_offers(message);
  local_.hear(std::move(message));
}

void InnerAgent::act(to_local::Tell& message) {
  if (auto* const attach = std::get_if<wire::Attach>(&message.message)) {
    attach->restore = saved_.answer(message.session, attach->token);
    signer_.write(slices_.of(attach->channel).file->memory(), DeviceChannel::kIdInLeases, attach->slot,
                  attach->side, {message.cookie});
  }
  if (const auto* refusal = std::get_if<wire::Refuse>(&message.message);
      refusal != nullptr && refusal->is_kept == 0)
    saved_.answer(message.session, refusal->token);
  if (auto* const grant = std::get_if<wire::Grant>(&message.message)) {
    SliceTable::Slice& slice = slices_.of(grant->channel, grant->side);
    grant->most_blocks = serial::kSliceBlocks;
    grant->doorbell_value = serial::kPeer << 16 | slice.place.slice;
    message.enclosures = std::exchange(slice.enclosures, {});
    if (const auto pid = pids_.find(message.session); pid != pids_.end())
      slices_.note_holder(slice, pid->second);
  }
  local_.hear(std::move(message));
}

KeptSlots InnerAgent::keep(const serial::Slots& slots) {
  const std::shared_ptr<ChannelFile>& file = slices_.of(slots.channel).file;
  const auto release = [this, file, answer = serial::Released{slots.ticket}](ChannelFile*) {
    asio::post(rota_.loop(), [this, answer] { tell_host(answer); });
  };
  return KeptSlots({file.get(), release});
}

std::vector<SlotEnd> InnerAgent::ends_of(const serial::Slots& slots) const {
  channel::Channel& memory = slices_.of(slots.channel).file->memory();
  std::vector<SlotEnd> ends;
  ends.reserve(slots.ends.size());
  for (const serial::Slots::End& end : slots.ends) ends.push_back({&memory, end.slot, end.side, end.cookie});
  return ends;
}

void InnerAgent::pass_on(to_broker::Message message) {
  const auto send = [this]<typename Message>(Message& one) {
    if constexpr (std::is_same_v<Message, to_broker::Began>) pids_[one.session] = one.pid;
    if constexpr (std::is_same_v<Message, to_broker::Ended>) pids_.erase(one.session);
    if constexpr (std::is_same_v<Message, to_broker::Began> || std::is_same_v<Message, to_broker::Ended>)
      local_.hear(to_local::WatchNetworks{!pids_.empty()});
    if constexpr (std::is_same_v<Message, to_broker::Firewalls>)
      tell_host(serial::Firewall{static_cast<uint32_t>(one.timeouts[kVm].count())});
    if constexpr (serial::kIsAmong<Message, serial::ToHost>) tell_host(std::move(one));
  };
  std::visit(send, message);
}

bool InnerAgent::tell_host(const serial::ToHost& message) {
  if (has_host_) port_->write(serial::encode(message));
  return has_host_;
}

// The host's last messages may have been lost.
void InnerAgent::lose_host() {
  if (!std::exchange(has_host_, false)) return;
  slices_.retire_all();
  saved_.forget_offers();
  check_.lose_host();
  if (!slices_.assigned().empty()) seal_channels(slices_.granted());
  while (!slices_.assigned().empty()) {
    local_.hear(to_local::EndSeal{slices_.assigned().begin()->first});
    slices_.end(slices_.assigned().begin()->first);
  }
  local_.hear(to_local::ShutDoor{kVm});
  local_.hear(to_local::Dismiss{kVm});
}

// The port reports a host's end apart from its bytes, so that may come after the next host's Hello.
void InnerAgent::say_that_host_is_lost() {
  port_->write("");
  port_->write(serial::encode<serial::ToHost>(serial::Synced{0, nonce_}));
}

void InnerAgent::seal_channels(std::vector<DeviceChannel> channels) {
  auto job = [channels = std::move(channels), signer = signer_]() mutable {
    std::erase_if(channels, [&](const DeviceChannel& each) { return seal_orphan(each, signer); });
    return std::move(channels);
  };
  sealing_.add(std::move(job), [this](std::future<std::vector<DeviceChannel>> result) {
    local_.hear(to_local::SealOrphans{kVm, 0});  // which pages the processes
    std::vector<DeviceChannel> unfinished = result.get();
    if (unfinished.empty()) return;
    const auto pause = std::make_shared<asio::steady_timer>(rota_.loop(), std::chrono::seconds(1));
    pause->async_wait([this, pause, unfinished](std::error_code) { seal_channels(unfinished); });
  });
}

void InnerAgent::stop() {
  constexpr std::chrono::seconds kMoment{1};
  lose_host();
  sealing_.await_idle(kMoment);
  local_.site(kVm).errands.await_idle(kMoment);
}

void InnerAgent::count_now_and_then() {
  local_.count();
  local_.look_for_socket_maps();
  if (!slices_.assigned().empty() && Clock::now() >= next_look_at_firewall_) {
    next_look_at_firewall_ = Clock::now() + std::chrono::seconds(2);
    local_.hear(to_local::AskFirewalls{{kVm}});
  }
  const Figures& now = totals_.host();
  const serial::Counted more{now.shm_bytes - counted_.shm_bytes, now.tcp_bytes - counted_.tcp_bytes};
  if (has_host_ && more.on_rings + more.on_tcp > 0) {
    tell_host(more);
    counted_ = now;
  }
  next_count_.expires_after(kBetweenCounts);
  next_count_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) count_now_and_then();
  });
}

void serve(const std::filesystem::path& folder) {
  if (geteuid() != 0) base::fail("the agent must run as root");
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  base::check(setrlimit(RLIMIT_NOFILE, &files), "cannot raise the limit on descriptors");
  setpriority(PRIO_PROCESS, 0, kNiceness);
  create_directories(folder);
  permissions(folder, std::filesystem::perms::owner_all);
  std::signal(SIGPIPE, SIG_IGN);
  log::start("inside", "info");
  asio::io_context loop(1);
  asio::signal_set signals(loop, SIGTERM, SIGINT);
  InnerAgent agent(loop, folder);
  signals.async_wait([&loop](std::error_code, int) { loop.stop(); });
  log::info("agent_ready", {{"pid", getpid()}, {"version", NEARWIRE_VERSION}});
  sd_notify(0, "READY=1");
  int status = EXIT_SUCCESS;
  try {
    loop.run();
    agent.stop();
  } catch (const std::exception& error) {
    log::error("agent_failed", {{"error", error.what()}});
    status = EXIT_FAILURE;
  }
  log::flush();
  _exit(status);  // A process can keep an errand from ever ending.
}

}  // namespace nearwire::agent::inside
