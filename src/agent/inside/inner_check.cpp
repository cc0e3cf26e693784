#include "agent/inside/inner_check.hpp"

#include <asio/post.hpp>

#include "agent/fleet/transport.hpp"

namespace nearwire::agent::inside {
namespace {

constexpr uint64_t kTenant = 0;  // the host fills in the true one

}  // namespace

InnerCheck::InnerCheck(asio::io_context& loop, int netns,
                       std::function<bool(const serial::ToHost&)> tell_host)
    : loop_(loop),
      tell_host_(std::move(tell_host)),
      sweeper_(
          [this](const auto&, const auto& peer, fleet::Time heard) { return consult(peer.address, heard); },
          [this](const auto&, const auto& queries) { relay(queries); }) {
  sweeper_.add(serial::kOwnName, kTenant, netns);
}

fleet::Ruling InnerCheck::consult(const sockets::Address& peer, fleet::Time heard) {
  std::promise<fleet::Ruling> promise;
  std::future<fleet::Ruling> ruling = promise.get_future();
  asio::post(loop_, [this, peer, heard, promise = std::move(promise)]() mutable {
    awaited_.emplace(++tickets_, std::move(promise));
    if (!tell_host_(serial::Consult{tickets_, peer, heard, fleet::steady_now()})) lose_host();
  });
  return ruling.get();
}

void InnerCheck::relay(std::span<const fleet::SocketQuery> queries) {
  serial::in_parts(queries, [this](std::vector<fleet::SocketQuery> part, bool /*is_last*/) {
    asio::post(loop_, std::bind_front(tell_host_, serial::Relay{std::move(part)}));
  });
}

void InnerCheck::hear(const fleet::RemoteNews& news) {
  std::set<fleet::AddressKey> suspects;
  for (const sockets::Address& peer : news.suspects) suspects.insert({kTenant, peer});
  sweeper_.suspect(suspects);
  if (news.are_all_suspect) sweeper_.suspect_all();
  if (news.left_by) sweeper_.note_arrival(serial::kOwnName);
  if (auto query = news.query) {
    query->tenant = kTenant;
    sweeper_.deliver(serial::kOwnName, *query);
  }
}

void InnerCheck::hear(const serial::Ruled& answer) {
  if (auto question = awaited_.extract(answer.ticket)) question.mapped().set_value(answer.ruling);
}

void InnerCheck::lose_host() {
  while (!awaited_.empty()) hear(serial::Ruled{awaited_.begin()->first, {}});
}

}  // namespace nearwire::agent::inside
