#include <optional>

#include "chaos/conversation.hpp"
#include "chaos/ledger.hpp"
#include "go/bridge.h"

namespace {

using namespace nearwire::chaos;

std::optional<Ledger> ledger;

Conversation& of(void* conversation) {
  return *static_cast<Conversation*>(conversation);
}

std::span<std::byte> whole(void* buffer) {
  return {static_cast<std::byte*>(buffer), kLargestCall};
}

}  // namespace

chaos_program chaos_start(int argc, char** argv) {
  const StreamSettings& settings = ledger.emplace(parse_stream_settings(argc, argv)).settings();
  const Endpoint listener = settings.program.listener;
  return {{listener.address, listener.port},
          settings.calls,
          settings.program.default_sockets,
          kLargestCall,
          kRedialDelay};
}

void* chaos_call(uint32_t local_port, chaos_endpoint* remote) {
  End& end = ledger->enter_call(local_port);
  *remote = {end.remote.address, end.remote.port};
  return new Conversation(end, ledger->settings().pace);
}

void* chaos_answer(chaos_endpoint remote) {
  return new Conversation(ledger->enter_answer({remote.address, remote.port}), ledger->settings().pace);
}

void chaos_connected(void* conversation, int error) {
  of(conversation).connected(error);
}

chaos_step chaos_next(void* conversation, int winding_up, void* buffer, long* amount) {
  Conversation& talk = of(conversation);
  if (talk.finished()) return CHAOS_CLOSE;
  if (winding_up != 0) talk.wind_up();
  *amount = std::min(talk.resting_until() - now(), kRedialDelay);
  if (*amount > 0) return CHAOS_REST;
  if (talk.wants_shutdown()) {
    talk.begin_shutdown();
    return CHAOS_SHUT_DOWN;
  }
  const bool writing = talk.wants_write();
  *amount =
      static_cast<long>((writing ? talk.begin_write(whole(buffer)) : talk.begin_read(whole(buffer))).size());
  return writing ? CHAOS_WRITE : CHAOS_READ;
}

void chaos_wrote(void* conversation, long result) {
  of(conversation).end_write(result);
}

void chaos_read(void* conversation, long result, void* buffer) {
  of(conversation).end_read(result, whole(buffer));
}

void chaos_close(void* conversation, uint64_t kernel_received) {
  of(conversation).begin_close(kernel_received);
  delete &of(conversation);
}
