#include "agent/qemu/ivshmem.hpp"

#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <thread>

#include "agent/serial/slices.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/passing.hpp"

namespace nearwire::agent::qemu {
namespace {

using nlohmann::json;

constexpr uint32_t kSelf = 0;

// One message of the server's protocol.
void send_number(int socket, int64_t number, std::span<const int> enclosed = {}) {
  base::check(base::send_message(socket, std::as_bytes(std::span(&number, 1)), enclosed),
              "cannot give QEMU a device's files");
}

}  // namespace

std::string id_of(uint32_t device) {
  return fmt::format("nearwire-device{}", device);
}

json device_options(uint32_t device, const std::vector<std::string>& buses) {
  json options{{"driver", "ivshmem-doorbell"}, {"id", id_of(device)}, {"bus", buses.at(device)},
               {"chardev", id_of(device)},     {"master", "on"},      {"vectors", serial::kSlices}};
  if (device == serial::kInterruptDevice)
    options.update({{"vectors", serial::first_interrupt_of(buses.size())}, {"ioeventfd", false}});
  return options;
}

std::vector<base::Descriptor> make_bells(size_t root_ports) {
  std::vector<base::Descriptor> bells;
  while (bells.size() < serial::first_interrupt_of(root_ports))
    bells.emplace_back(base::check(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot make a bell"));
  return bells;
}

json bell_list_options(std::span<const base::Descriptor> bells) {
  json ids;
  for (const base::Descriptor& bell : bells)
    ids.push_back(id_of_eventfd(base::read_file(fmt::format("/proc/self/fdinfo/{}", bell.get()))));
  return {{"qom-type", "secret"}, {"id", kBellList}, {"data", ids.dump()}};
}

int id_of_eventfd(const std::string& info) {
  constexpr std::string_view kField = "eventfd-id:";
  const size_t found = info.find(kField);
  return found == std::string::npos ? -1 : std::stoi(info.substr(found + kField.size()));
}

void send_memory(int socket, int memory) {
  constexpr int64_t kProtocolVersion = 0;
  constexpr int64_t kMemory = -1;
  send_number(socket, kProtocolVersion);
  send_number(socket, kSelf);
  send_number(socket, kMemory, {&memory, 1});
}

void send_bells(int socket, uint32_t device, std::span<const base::Descriptor> bells) {
  const uint32_t owner = device == serial::kInterruptDevice ? kSelf : serial::kPeer;
  for (const base::Descriptor& bell : bells) send_number(socket, owner, std::array{bell.get()});
  int unread = 0;
  if (!comes_true([&] { return ioctl(socket, TIOCOUTQ, &unread) != 0 || unread == 0; }))
    base::fail("QEMU does not take a device's files");
}

bool comes_true(const std::function<bool()>& condition, std::chrono::seconds limit) {
  using namespace std::chrono;
  const auto end = steady_clock::now() + limit;
  for (auto pause = 1ms; !condition(); pause = std::min(2 * pause, 20ms)) {
    if (steady_clock::now() > end) return false;
    std::this_thread::sleep_for(pause);
  }
  return true;
}

}  // namespace nearwire::agent::qemu
