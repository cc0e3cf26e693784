// What each other host has yet to acknowledge. It is pure.
//
// Items are numbered in one sequence, and a host acknowledges a number. An item only names an address, and
// is sent as what is known of that by then. So a host that is away is owed one item for each address at most.
#pragma once

#include <map>
#include <vector>

#include "agent/fleet/record.hpp"

namespace nearwire::fleet {

class Outbox {
 public:
  struct Item {
    AddressKey key;
    Time died = kNever;  // its VM or the one before
    Time lease{};        // if it is a request to follow the address
    uint64_t number = 0;
  };

  struct Reader {
    Endpoint host;
    uint64_t acknowledged;
    bool takes_all;  // see Message::follows
  };

  void add(const Endpoint& host, const Item& item) { put(by_host_[host], item); }
  // It stays for later readers too: for those that take all, and if it is public, for every host.
  void share(const Item& item, bool is_public);
  void withdraw(const AddressKey& key);
  void make_private(const AddressKey& key) { public_.erase(key, false); }
  void acknowledge(const Endpoint& host, uint64_t number);

  // The first `most`, in order.
  [[nodiscard]] std::vector<Item> pending(const Reader& reader, size_t most) const;
  // The last `most`, with the latest first.
  [[nodiscard]] std::vector<Item> latest(const Reader& reader, size_t most) const;
  [[nodiscard]] uint64_t end() const { return end_; }
  // Of a public item, or the highest there is.
  [[nodiscard]] uint64_t number_of(const AddressKey& key) const;

 private:
  struct Queue {
    std::map<uint64_t, Item> items;
    std::map<std::pair<AddressKey, bool>, uint64_t> numbers;  // by key, and whether it is a request

    void erase(const AddressKey& key, bool is_request);
  };

  void put(Queue& queue, Item item);
  [[nodiscard]] std::array<const Queue*, 2> queues_of(const Reader& reader) const;

  std::map<Endpoint, Queue> by_host_;  // only while it has items
  Queue public_;
  Queue all_;
  uint64_t end_ = 0;
};

}  // namespace nearwire::fleet
