#include "repo/upkeep/grace.h"

#include <random>

#include "base/ids.h"
#include "repo/store/names.h"

namespace tideline::repo {
namespace {

constexpr const char* kFolder = "outdated";
constexpr const char* kTrial = "_room";
// A mark from further ahead was written by a wrong clock, and must not hold its subject for that long.
constexpr auto kClocksDiffer = 1h;

std::string key_of(const std::string& subject, WallTime time) {
  return fmt::format("{}/{}-{}", kFolder, numbered_name<1>({micros_of(time)}), subject);
}

// A failed upload leaves room for a small object. So this is as large as any of the archive's, and does not
// compress.
Bytes trial_contents() {
  Bytes contents;
  std::mt19937_64 random(random_id());
  for (Encoder out(contents); contents.size() < 2 * ArchiveOptions().chunk_bytes;) out.put(random());
  return contents;
}

}  // namespace

Result<> Grace::read_marks() {
  if (std::exchange(has_read_, true)) return {};
  for (const auto& object : TRY(repository_.list(kFolder, stop_)).objects) {
    const std::size_t dash = object.name.find('-');
    const auto time = numbers_in<1>(object.name.substr(0, dash));
    if (time && dash != std::string::npos)
      marks_.emplace(object.name.substr(dash + 1), time_of(time->front()));
  }
  return {};
}

Result<> Grace::store_mark(const std::string& subject, ByteView contents) {
  const Result<> stored = dry_run_ ? Result<>() : repository_.put(key_of(subject, now_), contents, stop_);
  has_room_ = stored || stored.error().code != ErrorCode::kDiskFull;
  if (stored) marks_.emplace(subject, now_);
  return has_room_ == true ? stored : Result<>();
}

Result<std::optional<WallTime>> Grace::end_for(const std::string& subject) {
  if (length_ == Duration() || has_room_ == false) return std::nullopt;
  TRY(read_marks());
  const auto marked = marks_.lower_bound(subject);
  const bool is_new = marked == marks_.upper_bound(subject) || marked->second > now_ + kClocksDiffer;
  const WallTime end = (is_new ? now_ : marked->second) + std::chrono::ceil<WallTime::duration>(length_);
  outdated_.insert(subject);
  if (end <= now_) return std::nullopt;
  // The trial of a run that failed holds its room until a run ends well. Another would only add to it.
  if (!has_room_.has_value() && marks_.contains(kTrial)) has_room_ = true;
  if (!has_room_.has_value()) TRY(store_mark(kTrial, dry_run_ ? Bytes() : trial_contents()));
  if (is_new && has_room_ == true) TRY(store_mark(subject, {}));
  return has_room_ == true ? std::optional(end) : std::nullopt;
}

Result<> Grace::tidy() {
  if (dry_run_) return {};
  TRY(read_marks());
  std::vector<std::string> keys;
  for (const auto& [subject, time] : marks_) {
    if (!outdated_.contains(subject)) keys.push_back(key_of(subject, time));
  }
  if (!keys.empty()) TRY(repository_.remove_all(keys, stop_));
  return {};
}

}  // namespace tideline::repo
