#include "coordinator/scheduler/fleet/speeds.h"

#include <algorithm>
#include <cmath>
#include <functional>

namespace loomsplit::coordinator {
namespace {

using partition::MachineSpeed;

constexpr double kFar = 1.5;

bool is_measurement(double value) { return std::isfinite(value) && value > 0; }

std::optional<double> median_of(std::vector<double> measurements) {
  std::erase_if(measurements, std::not_fn(is_measurement));
  if (measurements.empty()) return std::nullopt;
  const auto middle = measurements.begin() + std::ssize(measurements) / 2;
  std::ranges::nth_element(measurements, middle);
  return *middle;
}

}  // namespace

void SteadyMedian::update(std::vector<double> measurements) {
  const double middle = median_of(std::move(measurements)).value_or(value_);
  if (middle > kFar * value_ || middle < value_ / kFar) value_ = middle;
}

void MachineSpeeds::update_paces(const std::vector<MachineSpeed>& measured) {
  constexpr double kStep = 1.15;
  std::map<uint32_t, std::vector<double>> by_model;
  for (const MachineSpeed& speed : measured)
    by_model[speed.model].push_back(
        std::sqrt(speed.arithmetic * speed.core_bytes_a_ns / MachineSpeed{}.core_bytes_a_ns));
  std::erase_if(paces_, [&](const auto& entry) { return !by_model.contains(entry.first); });
  for (auto& [model, figures] : by_model) {
    const double middle = std::clamp(median_of(std::move(figures)).value_or(1), 0.25, 4.0);
    double& pace = paces_[model];
    if (middle > kStep * pace || middle < pace / kStep)
      pace = std::pow(kStep, std::round(std::log(middle) / std::log(kStep)));
  }
}

void MachineSpeeds::update(const std::vector<MachineSpeed>& measured) {
  const auto all = [&](double MachineSpeed::*figure) {
    std::vector<double> values(measured.size());
    std::ranges::transform(measured, values.begin(), figure);
    return values;
  };
  arithmetic_.update(all(&MachineSpeed::arithmetic));
  core_cache_.update(all(&MachineSpeed::core_cache_bytes));
  shared_cache_.update(all(&MachineSpeed::shared_cache_bytes));
  core_bandwidth_.update(all(&MachineSpeed::core_bytes_a_ns));
  machine_bandwidth_.update(all(&MachineSpeed::machine_bytes_a_ns));
  update_paces(measured);
}

double MachineSpeeds::pace_of(const MachineSpeed& measured) const {
  return paces_.size() > 1 && paces_.contains(measured.model) ? paces_.at(measured.model) : 1;
}

MachineSpeed MachineSpeeds::steadied(const MachineSpeed& measured) const {
  constexpr double kMostSteps = 6;
  const auto steady = [&](const SteadyMedian& median, double MachineSpeed::*figure) {
    const double usual = median.value_or(MachineSpeed{}.*figure);
    const double steps = is_measurement(measured.*figure) ? std::log(measured.*figure / usual) / std::log(kFar) : 0;
    return usual * std::pow(kFar, std::clamp(std::trunc(steps), -kMostSteps, kMostSteps));
  };
  return {std::max(measured.cores, 1U),
          steady(arithmetic_, &MachineSpeed::arithmetic),
          steady(core_cache_, &MachineSpeed::core_cache_bytes),
          steady(shared_cache_, &MachineSpeed::shared_cache_bytes),
          steady(core_bandwidth_, &MachineSpeed::core_bytes_a_ns),
          steady(machine_bandwidth_, &MachineSpeed::machine_bytes_a_ns),
          /*model=*/0,
          pace_of(measured)};
}

}  // namespace loomsplit::coordinator
