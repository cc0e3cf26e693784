#include "agent/broker/broker.hpp"

namespace nearwire::agent {

void Broker::hear(to_broker::Message message) {
  const auto act_on = [this](auto& one) {
    if constexpr (requires { this->registry.hear(one); }) {
      registry.hear(std::move(one));
    } else if constexpr (requires { this->parties.hear(one); }) {
      parties.hear(std::move(one));
    } else if constexpr (requires { one.vm; }) {
      if (Vm* const vm = registry.find(one.vm)) parties.hear(std::move(one), *vm);
    } else if (Party* const party = parties.find(one.session)) {
      parties.hear(std::move(one), *party);
    }
  };
  std::visit(act_on, message);
}

}  // namespace nearwire::agent
