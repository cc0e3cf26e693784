#include "agent/fleet/outbox.hpp"

#include <algorithm>

namespace nearwire::fleet {

void Outbox::Queue::erase(const AddressKey& key, bool is_request) {
  if (const auto found = numbers.extract({key, is_request})) items.erase(found.mapped());
}

void Outbox::put(Queue& queue, Item item) {
  queue.erase(item.key, item.lease != Time());
  item.number = queue.numbers[{item.key, item.lease != Time()}] = ++end_;
  queue.items.emplace(item.number, item);
}

void Outbox::share(const Item& item, bool is_public) {
  if (is_public) put(public_, item);
  put(all_, item);
}

void Outbox::withdraw(const AddressKey& key) {
  public_.erase(key, false);
  all_.erase(key, false);
}

void Outbox::acknowledge(const Endpoint& host, uint64_t number) {
  const auto found = by_host_.find(host);
  if (found == by_host_.end()) return;
  Queue& queue = found->second;
  while (!queue.items.empty() && queue.items.begin()->first <= number) {
    const Item first = queue.items.begin()->second;
    queue.erase(first.key, first.lease != Time());
  }
  if (queue.items.empty()) by_host_.erase(found);
}

std::array<const Outbox::Queue*, 2> Outbox::queues_of(const Reader& reader) const {
  static const Queue kEmpty;
  const auto own = by_host_.find(reader.host);
  return {reader.takes_all ? &all_ : &public_, own == by_host_.end() ? &kEmpty : &own->second};
}

std::vector<Outbox::Item> Outbox::pending(const Reader& reader, size_t most) const {
  std::vector<Item> found;
  for (const Queue* queue : queues_of(reader)) {
    auto next = queue->items.upper_bound(reader.acknowledged);
    for (size_t taken = 0; taken < most && next != queue->items.end(); ++taken, ++next)
      found.push_back(next->second);
  }
  std::ranges::sort(found, {}, &Item::number);
  found.resize(std::min(found.size(), most));
  return found;
}

std::vector<Outbox::Item> Outbox::latest(const Reader& reader, size_t most) const {
  std::vector<Item> found;
  for (const Queue* queue : queues_of(reader)) {
    auto next = queue->items.rbegin();
    for (size_t taken = 0; taken < most && next != queue->items.rend() && next->first > reader.acknowledged;
         ++taken, ++next)
      found.push_back(next->second);
  }
  std::ranges::sort(found, std::greater(), &Item::number);
  found.resize(std::min(found.size(), most));
  return found;
}

uint64_t Outbox::number_of(const AddressKey& key) const {
  const auto found = public_.numbers.find({key, false});
  return found == public_.numbers.end() ? UINT64_MAX : found->second;
}

}  // namespace nearwire::fleet
