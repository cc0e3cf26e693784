// The former names of what monitor.hpp declares, until its users have been converted.
#pragma once

#include "agent/fleet/monitor.hpp"

namespace nearwire::fleet {

using Watch = CrashMonitor;
using Vm = MonitoredVm;

}  // namespace nearwire::fleet
