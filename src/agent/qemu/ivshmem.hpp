// QEMU's ivshmem-doorbell device, and the server that gives it its files. Each function throws if it fails.
#pragma once

#include <chrono>
#include <functional>
#include <nlohmann/json.hpp>
#include <span>
#include <vector>

#include "base/descriptor.hpp"

namespace nearwire::agent::qemu {

// An object in QEMU, of the one type that just holds a text: the ids of the bells' eventfds, in order.
inline constexpr char kBellList[] = "nearwire-bells";

// A device and its chardev have the same id.
std::string id_of(uint32_t device);
// For device_add. `buses` are the ids of all Nearwire's root ports, in order.
nlohmann::json device_options(uint32_t device, const std::vector<std::string>& buses);

// All that a VM with so many root ports needs.
std::vector<base::Descriptor> make_bells(size_t root_ports);
// For object-add.
nlohmann::json bell_list_options(std::span<const base::Descriptor> bells);
// Takes a file of /proc/PID/fdinfo. Returns -1 if that is not an eventfd's.
int id_of_eventfd(const std::string& info);

// QEMU stands still while it makes the device, until it has this.
void send_memory(int socket, int memory);
// Returns once QEMU has read them. Until then the doorbell would ring nobody.
void send_bells(int socket, uint32_t device, std::span<const base::Descriptor> bells);

bool comes_true(const std::function<bool()>& condition,
                std::chrono::seconds limit = std::chrono::seconds(30));

}  // namespace nearwire::agent::qemu
