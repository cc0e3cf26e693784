#pragma once

#include "advice/advice.hpp"

namespace nearwire::cli {

// One HTML file with the map of services by host, the shares on rings and the advice. It loads nothing else.
std::string report_page(const traffic::View& view, const advice::Advice& advice);

}  // namespace nearwire::cli
