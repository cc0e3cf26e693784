#include "agent/inside/saved_sockets.hpp"

#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "base/log.hpp"
#include "sockets/traffic.hpp"

namespace nearwire::agent::inside {

SavedSockets::SavedSockets(asio::io_context& loop, int netns, std::filesystem::path file)
    : netns_(netns), file_(std::move(file)), listing_(loop) {
  if (!exists(file_)) return;
  const auto stored = nlohmann::json::parse(base::read_file(file_));
  restore_ = stored.at("restore");
  cookies_ = stored.at("cookies").get<std::set<uint64_t>>();
}

void SavedSockets::note_restore(uint32_t number) {
  if (std::exchange(restore_, number) == number) return;
  cookies_.reset();
  const auto list = [netns = netns_] {
    const sockets::Traffic all = sockets::TrafficReader(netns).read(sockets::TrafficReader::Scope::kAll);
    std::set<uint64_t> cookies;
    for (const auto& socket : all.connections) cookies.insert(socket.cookie);
    return cookies;
  };
  listing_.add(list, [this, number](std::future<std::set<uint64_t>> cookies) {
    if (number != restore_) return;
    try {
      cookies_ = cookies.get();
      base::replace_file(file_, nlohmann::json{{"restore", number}, {"cookies", *cookies_}}.dump());
    } catch (const std::exception& error) {
      log::warning("state_not_saved", {{"error", error.what()}});
    }
  });
}

void SavedSockets::note_offers(const to_local::Examine& message) {
  for (const to_local::Examine::Item& item : message.items) {
    if (!cookies_ || cookies_->contains(item.offer.cookie)) offers_.emplace(item.session, item.offer.token);
  }
}

uint32_t SavedSockets::answer(SessionId session, uint64_t token) {
  return offers_.erase({session, token}) != 0 ? restore_ : 0;
}

}  // namespace nearwire::agent::inside
