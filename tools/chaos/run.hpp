// `nearwire lab chaos`: a workload in a lab, random faults, and a record for the checker.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "chaos/timeline.hpp"

namespace nearwire::chaos {

struct Settings {
  uint64_t seed = 1;
  double seconds = 30;
  std::filesystem::path folder;  // for the record; it must be new or empty

  bool existing_lab = false;  // use the lab that is up, and leave it up
  int hosts = 4;
  int vms = 8;                        // on each host
  std::optional<int64_t> budget_mib;  // of each host; without it, tight and ample ones take turns
  bool plain = false;                 // run every program without Nearwire, as a control
  bool criu = false;                  // migrate by it

  int programs = 2;  // stream programs in each VM
  int calls = 3;     // that each keeps going
  double pace = 1;
  int default_sockets_percent = 50;  // of the stream programs, which set no keepalive
  std::string congestion;            // the VMs' congestion control, if not the machine's
  std::filesystem::path go_stream;   // if given, it is one stream program in six
  int larkspur_connections = 1000;   // of each host; 0 leaves Larkspur out
  double larkspur_rate = 200;        // requests a second on each host
  double larkspur_local_share = 0.85;
  double linger_seconds = 0;  // for which programs go on answering other machines

  std::map<FaultKind, double> per_minute{
      {FaultKind::kMigration, 600},  {FaultKind::kPause, 4},      {FaultKind::kVmCrash, 30},
      {FaultKind::kHostCrash, 1.2},  {FaultKind::kVmStop, 3},     {FaultKind::kProgramKill, 12},
      {FaultKind::kAgentKill, 6},    {FaultKind::kAgentPause, 2}, {FaultKind::kPartition, 3},
      {FaultKind::kLoss, 6},         {FaultKind::kQueue, 2},      {FaultKind::kSplit, 2},
      {FaultKind::kAgentCut, 2},     {FaultKind::kClockStep, 6},  {FaultKind::kLogStall, 2},
      {FaultKind::kDiskStall, 2},    {FaultKind::kFullDisk, 2},   {FaultKind::kVmStall, 3},
      {FaultKind::kMemoryLimit, 12}, {FaultKind::kRlimits, 12}};
};

// Makes the record. SIGINT or SIGTERM ends the faults early, and the run then finishes as usual.
void run(const Settings& settings);

}  // namespace nearwire::chaos
