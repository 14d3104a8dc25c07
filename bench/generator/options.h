// What a run is asked to do. main.cpp describes each option.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>

namespace tideline::generator {

enum class Receipts : std::uint8_t { kServer, kClient, kNone };

struct Options {
  std::string conninfo;
  std::uint64_t accounts = 1'000'000;
  std::uint64_t seed = 0;
  bool reads = false;
  bool index = false;

  unsigned clients = 256;
  unsigned threads = 4;
  double rate = 0;
  double seconds = 10;
  double start_at = 0;

  unsigned batch = 1;
  double linger_s = 0.002;
  bool one_sync = false;
  bool unprepared = false;
  bool stepwise = false;
  Receipts receipts = Receipts::kServer;
  std::int64_t first_new_slot = 0;  // Unless it is 0, receipts are added and none is replaced.

  std::uint32_t scram_iterations = 0;
  bool search_alone = false;
  double timeout_s = 10;
  double login_timeout_s = 5;

  double interval_s = 1;
  bool histograms = false;
  bool no_check = false;
};

// Seconds on a clock that never steps.
inline double clock_s() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

inline double unix_time(double moment) {
  static const double offset =
      std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count() - clock_s();
  return moment + offset;
}

}  // namespace tideline::generator
