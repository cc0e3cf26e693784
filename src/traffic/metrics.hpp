#pragma once

#include "traffic/services.hpp"

namespace nearwire::traffic {

// In Prometheus's text format. Only the `most` busiest pairs, and as many services, have series of their own.
// The others are added up under the name "(other)", and all addresses under "(outside)".
std::string prometheus_text(const View& view, const Summary& summary, size_t most);

}  // namespace nearwire::traffic
