#pragma once

namespace nearwire::demo {

// Shows stock Redis and Larkspur on TCP, on rings and through a migration, in a lab of its own.
void run();

}  // namespace nearwire::demo
