// What the command line and a node say to each other about a backup.
#include <nlohmann/json.hpp>

#include "repo/backup/backup.h"
#include "repo/backup/manifest.h"

namespace tideline::repo {
namespace {

using nlohmann::json;

constexpr std::array<std::string_view, 7> kPhaseNames = {
    "starting", "copying", "checkpointing", "awaiting_archive", "complete", "failed", "interrupted"};
constexpr std::array<std::string_view, 3> kCauseNames = {"other", "repository_away", "repository_full"};
constexpr std::chrono::hours kMaxSpread(24);

template <class T, class Read>
Result<T> parse(std::string_view text, Read read) {
  try {
    return read(json::parse(text));
  } catch (const json::exception& error) {
    return fail(ErrorCode::kInvalid, "malformed message about a backup: {}", error.what());
  }
}

std::string dump(const json& value) { return value.dump(-1, ' ', false, json::error_handler_t::replace); }

}  // namespace

std::string_view name_of(BackupProgress::Phase phase) { return kPhaseNames.at(std::to_underlying(phase)); }

std::string entry_of(const BackupInfo& backup) {
  using Json = nlohmann::ordered_json;
  const bool complete = backup.state == BackupState::kComplete;
  const Json entry = {{"id", backup.id},
                      {"state", name_of(backup.state)},
                      {"start_lsn", backup.start ? Json(backup.start->to_string()) : Json()},
                      {"end_lsn", complete ? Json(backup.end.to_string()) : Json()},
                      {"started_at", format_time(backup.started_at)},
                      {"ended_at", backup.ended_at ? Json(format_time(*backup.ended_at)) : Json()},
                      {"bytes", backup.bytes},
                      {"bytes_read", backup.bytes_read},
                      {"kind", backup.parent.empty() ? "full" : "incremental"},
                      {"parent", backup.parent.empty() ? Json() : Json(backup.parent)},
                      {"timeline", backup.timeline.number},
                      {"kept_by_hand", backup.kept_by_hand},
                      {"outlives_log", backup.outlives_log},
                      {"failure", backup.failure.empty() ? Json() : Json(backup.failure)}};
  return entry.dump(-1, ' ', false, json::error_handler_t::replace);
}

std::string BackupRequest::to_json() const {
  return dump({{"id", id},
               {"incremental", incremental},
               {"max_rate", max_rate},
               {"checkpoint_spread_ns", checkpoint_spread.count()},
               {"at_least", at_least.offset()},
               {"helpers", helpers}});
}

Result<BackupRequest> BackupRequest::from_json(std::string_view text) {
  return parse<BackupRequest>(text, [](const json& in) -> Result<BackupRequest> {
    BackupRequest request;
    request.id = in.at("id");
    request.incremental = in.value("incremental", false);
    request.max_rate = in.value("max_rate", std::uint64_t{0});
    request.checkpoint_spread = Duration(in.value("checkpoint_spread_ns", std::int64_t{0}));
    request.at_least = Lsn(in.value("at_least", std::uint64_t{0}));
    request.helpers = in.value("helpers", std::vector<std::string>());
    TRY(check_backup_id(request.id));
    if (request.checkpoint_spread < 0s || request.checkpoint_spread > kMaxSpread) {
      return fail(ErrorCode::kInvalid, "a checkpoint can be spread over {} hours at most",
                  kMaxSpread.count());
    }
    return request;
  });
}

std::string BackupProgress::to_json() const {
  return dump({{"phase", name_of(phase)},
               {"cause", kCauseNames.at(std::to_underlying(cause))},
               {"bytes_total", bytes_total},
               {"bytes_done", bytes_done},
               {"failure", failure},
               {"entry", entry}});
}

Result<BackupProgress> BackupProgress::from_json(std::string_view text) {
  return parse<BackupProgress>(text, [](const json& in) -> Result<BackupProgress> {
    BackupProgress progress;
    const auto* const phase = std::ranges::find(kPhaseNames, in.at("phase").get<std::string>());
    if (phase == kPhaseNames.end()) return fail(ErrorCode::kUnsupported, "unknown phase of a backup");
    progress.phase = static_cast<Phase>(phase - kPhaseNames.begin());
    const auto* const cause = std::ranges::find(kCauseNames, in.value("cause", ""));
    if (cause != kCauseNames.end()) progress.cause = static_cast<Cause>(cause - kCauseNames.begin());
    progress.bytes_total = in.at("bytes_total");
    progress.bytes_done = in.at("bytes_done");
    progress.failure = in.at("failure");
    progress.entry = in.value("entry", "");
    return progress;
  });
}

}  // namespace tideline::repo
