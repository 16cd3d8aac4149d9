// The part of the field profile's propagation that ns-3 lacks: walls, shadowing and power states.
#pragma once

#include <ns3/core-module.h>
#include <ns3/mobility-module.h>
#include <ns3/propagation-module.h>

struct StationMobility : ns3::ConstantPositionMobilityModel {
  size_t index = 0;
  bool is_powered = false;
};

struct Wall {
  ns3::Vector start, end;

  bool IsCrossedBy(const ns3::Vector& from, const ns3::Vector& to) const {
    return GetSide(start, end, from) * GetSide(start, end, to) < 0 &&
           GetSide(from, to, start) * GetSide(from, to, end) <= 0;
  }

  static double GetSide(const ns3::Vector& from, const ns3::Vector& to, const ns3::Vector& point) {
    return (to.x - from.x) * (point.y - from.y) - (to.y - from.y) * (point.x - from.x);
  }
};

// Unlike the emulator, this keeps the Gauss-Markov state of each pair, so the two are independent.
class VenueLossModel : public ns3::PropagationLossModel {
 public:
  VenueLossModel(size_t station_count, std::vector<Wall> walls, double wall_loss_db,
                 double sigma_db, double correlation_s)
      : walls_(std::move(walls)),
        pairs_(station_count * station_count / 2),
        wall_loss_db_(wall_loss_db),
        sigma_db_(sigma_db),
        correlation_s_(correlation_s) {}

 private:
  static constexpr double kUpdatePeriodS = 0.02;

  struct Pair {
    double update_s = -INFINITY;
    double shadow_db = 0;
    int wall_count = 0;
  };

  double DoCalcRxPower(double power_dbm, ns3::Ptr<ns3::MobilityModel> from,
                       ns3::Ptr<ns3::MobilityModel> to) const override {
    auto& sender = static_cast<StationMobility&>(*from);
    auto& receiver = static_cast<StationMobility&>(*to);
    if (!sender.is_powered || !receiver.is_powered) {
      return -1000;
    }
    auto [low, high] = std::minmax(sender.index, receiver.index);
    Pair& pair = pairs_[high * (high - 1) / 2 + low];
    double now_s = ns3::Simulator::Now().GetNanoSeconds() * 1e-9;
    if (now_s - pair.update_s >= kUpdatePeriodS) {
      double correlation = std::exp((pair.update_s - now_s) / correlation_s_);
      pair.shadow_db = correlation * pair.shadow_db +
                       std::sqrt(1 - correlation * correlation) * sigma_db_ * normal_->GetValue();
      pair.wall_count = std::count_if(walls_.begin(), walls_.end(), [&](const Wall& wall) {
        return wall.IsCrossedBy(sender.GetPosition(), receiver.GetPosition());
      });
      pair.update_s = now_s;
    }
    return power_dbm + pair.shadow_db - pair.wall_count * wall_loss_db_;
  }

  int64_t DoAssignStreams(int64_t stream) override {
    normal_->SetStream(stream);
    return 1;
  }

  std::vector<Wall> walls_;
  mutable std::vector<Pair> pairs_;
  double wall_loss_db_, sigma_db_, correlation_s_;
  ns3::Ptr<ns3::NormalRandomVariable> normal_ = ns3::CreateObject<ns3::NormalRandomVariable>();
};
