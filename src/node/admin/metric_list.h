// A page of metrics, in Prometheus's text format.
#pragma once

#include <fmt/format.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <limits>
#include <optional>

#include "base/histogram.h"
#include "runtime/clock.h"

namespace tideline::admin {

using Label = prometheus::ClientMetric::Label;

class Metrics {
 public:
  explicit Metrics(std::vector<Label> common) : common_(std::move(common)) {}

  // A name that ends in _total is a counter.
  template <class Number>
  void add(std::string_view name, const char* help, Number value, std::optional<Label> label = {}) {
    const std::string full_name = fmt::format("tideline_{}", name);
    auto family = std::ranges::find(families_, full_name, &prometheus::MetricFamily::name);
    if (family == families_.end()) {
      using Type = prometheus::MetricType;
      family = families_.insert(
          family, {full_name, help, name.ends_with("_total") ? Type::Counter : Type::Gauge, {}});
    }
    prometheus::ClientMetric& sample = family->metric.emplace_back();
    sample.label = common_;
    if (label) sample.label.push_back(*label);
    sample.gauge.value = sample.counter.value = static_cast<double>(value);
  }

  void add_histogram(std::string_view name, const char* help, const Histogram::Counts& counts) {
    prometheus::ClientMetric sample{.label = common_};
    auto& histogram = sample.histogram;
    histogram.sample_sum = to_seconds(counts.sum);
    for (std::size_t bucket = 0; bucket < Histogram::kBuckets; ++bucket) {
      histogram.sample_count += counts.in_bucket.at(bucket);
      const bool last = bucket + 1 == Histogram::kBuckets;
      histogram.bucket.push_back({histogram.sample_count, last ? std::numeric_limits<double>::infinity()
                                                               : to_seconds(Histogram::bound_of(bucket))});
    }
    families_.push_back(
        {fmt::format("tideline_{}", name), help, prometheus::MetricType::Histogram, {sample}});
  }

  [[nodiscard]] std::string text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<Label> common_;
  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace tideline::admin
