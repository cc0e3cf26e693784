#include "larkspur/histogram.hpp"

#include <nlohmann/json.hpp>
#include <numeric>

namespace nearwire::larkspur {

Histogram& Histogram::operator+=(const Histogram& other) {
  for (size_t bucket = 0; bucket < counts_.size(); ++bucket) counts_[bucket] += other.counts_[bucket];
  return *this;
}

uint64_t Histogram::count() const {
  return std::accumulate(counts_.begin(), counts_.end(), uint64_t{0});
}

double Histogram::microseconds_at(double fraction) const {
  const double wanted = fraction * static_cast<double>(count());
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket < counts_.size(); ++bucket) {
    seen += counts_[bucket];
    if (seen > 0 && static_cast<double>(seen) >= wanted) return static_cast<double>(middle_of(bucket)) / 1000;
  }
  return 0;
}

uint64_t Histogram::middle_of(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket >> kPrecisionBits, 1) - 1;
  return ((bucket - (shift << kPrecisionBits)) << shift) + (uint64_t{1} << shift) / 2;
}

void to_json(nlohmann::json& json, const Histogram& histogram) {
  json = nlohmann::json::array();
  for (size_t bucket = 0; bucket < histogram.counts_.size(); ++bucket) {
    if (histogram.counts_[bucket] > 0)
      json.push_back({Histogram::middle_of(bucket), histogram.counts_[bucket]});
  }
}

void from_json(const nlohmann::json& json, Histogram& histogram) {
  histogram = {};
  for (const auto& entry : json) {
    histogram.counts_[Histogram::bucket_of(entry.at(0))] += entry.at(1).get<uint64_t>();
  }
}

}  // namespace nearwire::larkspur
