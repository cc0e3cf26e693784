#include "agent/serial/messages.hpp"

#include <nlohmann/json.hpp>

#include "base/error.hpp"

namespace nearwire::agent::serial {
namespace {

using nlohmann::json;

// A structure that gains or loses a field no longer compiles here.
#define FIELDS(Type, ...)                                     \
  template <typename Message>                                 \
  requires std::is_same_v<std::remove_const_t<Message>, Type> \
  auto fields(Message& whole) {                               \
    auto& [__VA_ARGS__] = whole;                              \
    return std::tie(__VA_ARGS__);                             \
  }

FIELDS(Hello, nonce, wire_version, layout_version)
FIELDS(Restored, number)
FIELDS(Plugged, device, root_port, interrupts)
FIELDS(Retire, device)
FIELDS(Assign, channel, side, device, slice)
FIELDS(Slots::End, slot, side, cookie)
FIELDS(Slots, ticket, channel, ends)
FIELDS(Recall, session, slots)
FIELDS(Wake, session, slots)
FIELDS(Probe, session, slots, patience_ms)
FIELDS(Widen, session, slots, request)
FIELDS(BeginSeal, session, slots, side)
FIELDS(SliceFree, device, slice)
FIELDS(Drained, device)
FIELDS(Released, ticket)
FIELDS(Counted, on_rings, on_tcp)
FIELDS(Sync, ticket, nonce)
FIELDS(List, ticket)
FIELDS(Ruled, ticket, ruling)
FIELDS(Booted, boot)
FIELDS(Synced, ticket, stranger)
FIELDS(Listed::Row, socket, pid, reason, ring_sent, ring_received, ring_writes)
FIELDS(Listed, ticket, rows, is_last)
FIELDS(Consult, ticket, peer, heard, now)
FIELDS(Firewall, timeout)
FIELDS(Relay, queries)
FIELDS(fleet::RemoteNews, suspects, are_all_suspect, query, left_by)
FIELDS(fleet::SocketQuery, state, tenant, incarnation, peer_incarnation, flow, unacknowledged, expected,
       is_unconfirmed, is_delivering, cookie, asked, host)
// qemu/check_link.cpp must convert each of its times.
FIELDS(fleet::Ruling, settled_at, reset_before, challenge_before, parted_before, presumption, doubted_from,
       vacant_since, last_call, successor_from, on_strangers, rests_on_asking, drained_by, wants_ping,
       answered_until, needs_link, needs_claim, takes_maybe, is_delivering, has_agent, remains)
FIELDS(to_local::EndSeal, channel)
FIELDS(to_local::OpenDoor, vm)
FIELDS(to_local::ShutDoor, vm)
FIELDS(to_local::Dismiss, vm)
FIELDS(to_local::Arrival, address_hash)
FIELDS(to_local::Examine::Item, ticket, session, offer, guesses, wants_translations)
FIELDS(to_local::Examine, vm, items)
FIELDS(to_local::Tell, session, message, enclosures, cookie)
FIELDS(to_local::Notify, session, notices, wakes)
FIELDS(to_local::HangUp, session)
FIELDS(to_broker::Finding, ticket, offer, is_examined, is_named_right, is_true, is_shared, sequences, in_vm,
       in_host)
FIELDS(to_broker::Examined, vm, findings)
FIELDS(to_broker::Began, vm, session, pid)
FIELDS(to_broker::Said, session, message)
FIELDS(to_broker::AskedRecall, vm, message)
FIELDS(to_broker::Ended, session, has_died, has_exited)
FIELDS(to_broker::NetworkChanged, vm, since)
FIELDS(to_broker::Unanswered, session, channel, cookies)
FIELDS(sockets::Conntrack::Entry, beyond, outbound, is_rewritten)

// Its other fields are only for `assess` and `traffic`, which do not look into a VM with its own kernel.
template <typename Message>
requires std::is_same_v<std::remove_const_t<Message>, sockets::Traffic::Connection>
auto fields(Message& whole) {
  return std::tie(whole.flow, whole.translated, whole.cookie, whole.established, whole.inode, whole.sent,
                  whole.received, whole.recent, whole.interface, whole.segments, whole.segment_bytes,
                  whole.is_stuck, whole.quiet_ms);
}

template <typename Value, template <typename...> typename Template>
constexpr bool kIsA = false;
template <template <typename...> typename Template, typename... Arguments>
constexpr bool kIsA<Template<Arguments...>, Template> = true;

// The structures of protocol/wire, and addresses, which are only numbers.
template <typename Value>
requires std::has_unique_object_representations_v<Value>
using Words = std::array<uint16_t, sizeof(Value) / 2>;

// Every number is written as unsigned, and descriptors are left out.
template <typename Value>
json write(const Value& value) {
  if constexpr (std::is_same_v<Value, Enclosures>) {
    return {};
  } else if constexpr (std::is_scalar_v<Value>) {
    return static_cast<uint64_t>(value);
  } else if constexpr (std::is_same_v<Value, fleet::Time>) {
    return write(value.count());
  } else if constexpr (kIsA<Value, std::optional>) {
    return value ? write(*value) : json();
  } else if constexpr (kIsA<Value, std::variant>) {
    return json::array({value.index(), std::visit([](const auto& one) { return write(one); }, value)});
  } else if constexpr (kIsA<Value, std::vector>) {
    json all = json::array();
    for (const auto& each : value) all.push_back(write(each));
    return all;
  } else if constexpr (requires { fields(value); }) {
    return std::apply([](const auto&... each) { return json::array({write(each)...}); }, fields(value));
  } else {
    return std::bit_cast<Words<Value>>(value);
  }
}

template <typename Variant, size_t kIndex = 0>
Variant alternative(size_t index) {
  if constexpr (kIndex == std::variant_size_v<Variant>) {
    base::fail("no message has the number {}", index);
  } else {
    return index == kIndex ? Variant(std::in_place_index<kIndex>) : alternative<Variant, kIndex + 1>(index);
  }
}

template <typename Value>
void read(const json& text, Value& value) {
  if constexpr (std::is_same_v<Value, Enclosures>) {
    value.clear();
  } else if constexpr (std::is_scalar_v<Value>) {
    const uint64_t number = text.get_ref<const json::number_unsigned_t&>();
    value = static_cast<Value>(number);
    if (static_cast<uint64_t>(value) != number) base::fail("{} is too large for its field", number);
  } else if constexpr (std::is_same_v<Value, fleet::Time>) {
    value = fleet::Time(text.get_ref<const json::number_unsigned_t&>());
  } else if constexpr (kIsA<Value, std::optional>) {
    if (!text.is_null()) read(text, value.emplace());
  } else if constexpr (kIsA<Value, std::variant>) {
    size_t index = 0;
    read(text.at(0), index);
    value = alternative<Value>(index);
    std::visit([&](auto& one) { read(text.at(1), one); }, value);
  } else if constexpr (kIsA<Value, std::vector>) {
    for (const json& each : text.get_ref<const json::array_t&>()) read(each, value.emplace_back());
  } else if constexpr (requires { fields(value); }) {
    size_t index = 0;
    std::apply([&](auto&... each) { (read(text.at(index++), each), ...); }, fields(value));
  } else {
    Words<Value> words{};
    for (size_t index = 0; index < words.size(); ++index) read(text.at(index), words[index]);
    value = std::bit_cast<Value>(words);
  }
}

}  // namespace

template <typename Message>
std::string encode(const Message& message) {
  return write(message).dump();
}

template <typename Message>
Message decode(std::string_view line) {
  Message message;
  read(json::parse(line), message);
  return message;
}

template std::string encode(const ToVm&);
template std::string encode(const ToHost&);
template ToVm decode(std::string_view);
template ToHost decode(std::string_view);

}  // namespace nearwire::agent::serial
