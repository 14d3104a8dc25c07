// Names everything in a node's data folder, and sorts it into kinds. See docs/internals/formats.md.
#pragma once

#include <array>
#include <string_view>

namespace tideline::data_folder {

inline constexpr const char* kLock = "lock";
inline constexpr const char* kControl = "control";
inline constexpr const char* kControlTwin = "control.twin";
inline constexpr const char* kNewControl = "control.new";
inline constexpr const char* kDamagedControl = "control.damaged";

inline constexpr const char* kLog = "log";
// In kLog. Without this file or a kept one, no record was ever needed, and segments go as they come.
inline constexpr const char* kKeepsRecords = "keeps-records";
inline constexpr const char* kPages = "pages";
inline constexpr const char* kResumePoint = "pages/restored";
inline constexpr const char* kPatches = "patches";
inline constexpr const char* kPageVersions = "positions.1";
inline constexpr const char* kPageVersionSeals = "position-seals.1";
inline constexpr const char* kPageVersionTwins = "position-twins.1";
inline constexpr const char* kPageVersionSummaries = "position-summaries.1";
// The even generation and the odd one, each with its twin.
inline constexpr std::array kPageVersionJournals = {
    std::array{"position-changes.even", "position-changes.even.twin"},
    std::array{"position-changes.odd", "position-changes.odd.twin"}};

inline constexpr const char* kTemporary = "temporary";
inline constexpr const char* kRestoreScratch = "replay";
inline constexpr const char* kDiscarded = "discarded";
inline constexpr const char* kGivenNumbers = "given-numbers";
inline constexpr const char* kLostNumbers = "lost-numbers";
inline constexpr const char* kFilledFrom = "filled-from";
inline constexpr const char* kDamagedPages = "damaged-pages";
inline constexpr const char* kRollback = "rollback";
inline constexpr const char* kRollbackRoom = "pages/rollback-room";
inline constexpr const char* kRewindList = "rewind-pages";
inline constexpr const char* kPagesVetted = "pages-vetted";

inline constexpr const char* kShardRecord = "shard.json";
inline constexpr const char* kShardSettings = "shard-settings";
inline constexpr const char* kNotice = "notice";
inline constexpr const char* kStopNote = "stopped";
inline constexpr const char* kHome = "home";
inline constexpr const char* kMembersNeed = "members-need";
inline constexpr const char* kArchiveBegun = "archive-begun";
inline constexpr const char* kRepositoryTally = "repository-tally";
inline constexpr const char* kRepositoryPlace = "repository-place";

// Each of these may be the mount point of a disk of its own.
inline constexpr std::array kVolumes = {kLog, kPages};

// What a node opens in place, and so must be allowed to read and write. It replaces its other files whole.
inline constexpr std::array kFilesOpenedInPlace = {kLock,
                                                   kControl,
                                                   kControlTwin,
                                                   kPageVersions,
                                                   kPageVersionSeals,
                                                   kPageVersionTwins,
                                                   kPageVersionSummaries,
                                                   kPageVersionJournals[0][0],
                                                   kPageVersionJournals[0][1],
                                                   kPageVersionJournals[1][0],
                                                   kPageVersionJournals[1][1]};
inline constexpr std::array kFoldersOpenedInPlace = {kLog, kPages, kPatches, kTemporary, kDiscarded};

// What tells of the state that a restore replaces, besides the control file, the pages and the log.
inline constexpr std::array kRemovedByRestore = {
    kRestoreScratch,  kPatches,       kTemporary,   kArchiveBegun, kMembersNeed, kRepositoryTally,
    kRepositoryPlace, kShardSettings, kShardRecord, kDamagedPages, kHome,        kNotice,
    kRollback,        kRollbackRoom,  kRewindList,  kLostNumbers,  kStopNote,    kFilledFrom};

// What a new file system has in its top folder.
[[nodiscard]] constexpr bool belongs_to_disk(std::string_view name) { return name == "lost+found"; }

}  // namespace tideline::data_folder
