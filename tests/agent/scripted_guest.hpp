// A guest that says exactly what a test tells it to, and a one-host lab for it to say it in.
#pragma once

#include <chrono>
#include <cstring>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "agent/common/mapped_file.hpp"
#include "base/netns.hpp"
#include "base/passing.hpp"
#include "control/client.hpp"
#include "lab/lab.hpp"
#include "protocol/channel/layout.hpp"
#include "protocol/wire/mailbox.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::test {

// False if `condition` stays false for that long.
bool eventually(const std::function<bool()>& condition,
                std::chrono::seconds patience = std::chrono::seconds(10));

base::Descriptor dial_agent(const base::Descriptor& netns);

struct Connection {
  base::Descriptor client;
  base::Descriptor server;
};

// vm0 and some more on one host. The calling thread lives in vm0, so the agent finds this process there.
class OneHost {
 public:
  explicit OneHost(const std::string& budget = {}, int vms = 3);
  ~OneHost();

  [[nodiscard]] base::Descriptor netns(int vm) const;
  // To `address` if given, else to the server's own.
  [[nodiscard]] Connection connect(int client_vm, int server_vm, const std::string& address = {}) const;
  [[nodiscard]] control::VmSpec spec(int vm) const;
  [[nodiscard]] uint64_t total(const char* key) const { return agent.status().at("totals").at(key); }
  // As the only message on a connection of its own.
  template <typename Message>
  void send_alone(int vm, const Message& message) const {
    base::send_message(dial_agent(netns(vm)).get(), std::as_bytes(std::span(&message, 1)), {});
  }
  // Sends the worker a signal, and waits for its successor.
  void replace_worker(int signal) const;

  lab::Lab lab;
  control::Client agent;

 private:
  std::optional<base::NetnsVisit> visit_;
};

class ScriptedGuest {
 public:
  struct Seat {
    channel::Channel* channel;
    wire::Attach attach;

    [[nodiscard]] channel::Ring& incoming() const { return channel->slots[attach.slot].ring[attach.side]; }
    [[nodiscard]] channel::Ring& outgoing() const {
      return channel->slots[attach.slot].ring[1 - attach.side];
    }
    [[nodiscard]] channel::End& end() const { return channel->end(attach.slot, attach.side); }
    [[nodiscard]] bool sealed() const { return channel::Tail{incoming().tail.load()}.sealed(); }
  };

  ScriptedGuest(const OneHost& host, int vm, uint32_t wire_version = wire::kVersion);
  ~ScriptedGuest() { die(); }

  // Begins a new session, with the same mailbox.
  void call(uint32_t wire_version = wire::kVersion, bool keeps_channels = false);
  void call_successor() { call(wire::kVersion, true); }
  // The same in the name of a new child, which holds these sockets too and does nothing.
  void call_as_child(std::set<int> sockets);
  // Kills that child, and ends the session as the kernel would.
  void die();
  // Its token is the descriptor.
  static wire::Offer offer_of(const base::Descriptor& socket, uint32_t flags = 0, uint32_t lane = 0);
  void offer(const base::Descriptor& socket, uint32_t flags = 0, uint32_t lane = 0) {
    send(offer_of(socket, flags, lane));
  }
  template <typename Message>
  void send(const Message& message, std::span<const int> descriptors = {}) {
    std::vector<std::byte> bytes(sizeof message + unknown_bytes, std::byte{0xff});
    std::memcpy(bytes.data(), &message, sizeof message);
    base::send_message(session.get(), bytes, descriptors);
  }
  // Reads what the agent has sent: maps channels, takes slots and notes refusals.
  void attend();
  [[nodiscard]] bool has_answer(const base::Descriptor& socket) const {
    return seats.contains(socket.get()) || refusals.contains(socket.get());
  }
  [[nodiscard]] bool has_notice(uint32_t notice) const { return (mailbox->notices.load() & notice) != 0; }
  [[nodiscard]] bool session_is_closed() const;
  // Whether the process's bell has been rung since the last call.
  bool bell_rang();

  base::Descriptor session;
  agent::MappedFile<wire::Mailbox> mailbox;
  size_t unknown_bytes = 0;  // after each message, as from a later release
  bool accepts_channels = true;
  uint32_t mapped_blocks = channel::kBlocks;  // what it says of each new channel
  std::map<uint64_t, agent::MappedFile<channel::Channel>> channels;
  std::map<uint64_t, Seat> seats;             // by token
  std::set<uint32_t> far_addresses;           // by hash
  std::map<uint64_t, wire::Reason> refusals;  // by token

 private:
  void say_hello(uint32_t wire_version, bool keeps_channels);

  pid_t child_ = 0;
  base::Descriptor netns_;
  base::Descriptor mailbox_file_;
  base::Descriptor bell_;
  base::Descriptor bell_watch_;
};

// Attends to both guests until `done`. False if that never happens.
bool attend_until(ScriptedGuest& one, ScriptedGuest& other, const std::function<bool()>& done);

// Offers both ends, and returns whether they got a slot, as opposed to a refusal. Throws if no answer comes.
bool pair(ScriptedGuest& client, ScriptedGuest& server, const Connection& connection, uint32_t flags = 0,
          uint32_t lane = 0);

}  // namespace nearwire::test
