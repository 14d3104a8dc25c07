#include "repo/archive/landmarks.h"

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "repo/store/names.h"

namespace tideline::repo {
namespace {

constexpr const char* kLandmarksFolder = "landmarks";
constexpr std::uint64_t kRestorePoint = 1;
constexpr std::uint64_t kClockStep = 2;
constexpr std::uint64_t kClockFellBehind = 3;  // 0.4.0 stores one beside some steps.
constexpr std::uint64_t kGivenUp = 4;

bool is_step(std::uint64_t kind) { return kind == kClockStep || kind == kClockFellBehind; }

std::string key_of(std::string_view name) { return fmt::format("{}/{}", kLandmarksFolder, name); }

std::string key_of(const History& history, Lsn position, std::uint64_t kind, std::uint64_t first,
                   std::uint64_t second) {
  return key_of(
      numbered_name<5>({position.offset(), history.timeline_from(position).id, kind, first, second}));
}

}  // namespace

std::string Landmarks::ClockStep::key(const History& history) const {
  return key_of(history, start, kClockStep, micros_of(from), micros_of(to));
}

std::string Landmarks::GivenUp::key(const History& history) const {
  return key_of(history, fork, kGivenUp, micros_of(first), micros_of(last));
}

Result<Landmarks> Landmarks::read(Repository& repository, const History& history,
                                  const std::stop_token& stop) {
  Landmarks found;
  for (const auto& object : TRY(repository.list(kLandmarksFolder, stop)).objects)
    found.add(object.name, history);
  return found;
}

void Landmarks::add(std::string_view key, const History& history) {
  const auto numbers = numbers_in<5>(key.substr(key.rfind('/') + 1));
  if (!numbers) return;
  const auto [offset, timeline_id, kind, first, second] = *numbers;
  const Lsn position(offset);
  if (history.timeline_from(position).id != timeline_id) return;
  if (kind == kRestorePoint) {
    restore_points.insert(std::ranges::upper_bound(restore_points, position, {}, &RestorePoint::start),
                          {position, first});
  } else if (kind == kGivenUp) {
    given_up.push_back({position, time_of(first), time_of(second)});
  } else if (is_step(kind)) {
    clock_steps.insert(std::ranges::upper_bound(clock_steps, position, {}, &ClockStep::start),
                       {position, time_of(first), time_of(second)});
  }
}

Result<> Landmarks::copy_times(Repository& from, Repository& to, const History& history,
                               const std::stop_token& stop) {
  const auto keys_in = [&](Repository& repository) -> Result<std::set<std::string>> {
    const Landmarks all = TRY(read(repository, history, stop));
    std::set<std::string> keys;
    for (const ClockStep& step : all.clock_steps) keys.insert(step.key(history));
    for (const GivenUp& span : all.given_up) keys.insert(span.key(history));
    return keys;
  };
  std::set<std::string> keys = TRY(keys_in(from));
  if (keys.empty()) return {};
  for (const std::string& key : TRY(keys_in(to))) keys.erase(key);
  for (const std::string& key : keys) TRY(to.put(key, {}, stop));
  return {};
}

Result<> Landmarks::remove_before(Repository& repository, Lsn position, WallTime time,
                                  const std::stop_token& stop) {
  std::vector<std::string> keys;
  for (const auto& object : TRY(repository.list(kLandmarksFolder, stop)).objects) {
    const auto numbers = numbers_in<5>(object.name);
    if (!numbers) continue;
    const auto [offset, timeline_id, kind, first, second] = *numbers;
    if (Lsn(offset) < position && (!is_step(kind) || time_of(first) + kClockTolerance < time))
      keys.push_back(key_of(object.name));
  }
  TRY(repository.remove_all(keys, stop));
  return {};
}

std::vector<std::string> LandmarkFinder::keys_for(ByteView records, Lsn start) {
  std::vector<std::string> keys;
  WallTime from;
  WallTime to = WallTime::max();
  for (RecordCursor cursor(records, start); const auto record = cursor.next();) {
    if (record->kind == RecordKind::kRestorePoint)
      keys.push_back(key_of(history_, record->start, kRestorePoint, crc32c(record->payload), 0));
    const auto logged = logged_at(*record);
    if (!logged) continue;
    const bool steps_back = *logged < highest_ - kClockTolerance;
    if (steps_back) std::tie(from, to) = std::pair(std::max(from, highest_), std::min(to, *logged));
    if (steps_back || *logged > highest_) highest_ = *logged;
  }
  if (to != WallTime::max()) keys.push_back(Landmarks::ClockStep{start, from, to}.key(history_));
  return keys;
}

}  // namespace tideline::repo
