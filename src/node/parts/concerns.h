// States in which a shard works today, but would not restore or fail over. Each is a problem in `status`,
// a metric and an alert.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "node/config/config.h"
#include "repo/upkeep/inspection.h"

namespace tideline {

struct NodeStatus;
struct SettingsView;

struct Concern {
  enum class Kind : std::uint8_t {
    kNothingRestorable,
    kRepositoryConflict,
    kBackupOverdue,
    kVerificationFailed,
    kVerificationOld,
    kBackupsUnscheduled,  // The first that is not about the repository's contents.
    kSingleCopy,
    kFilesUnusable,
    kCertificateEnding,
    kConnectionsFull,
    kPagesDiffer,
    kRepositoryUnguarded,
    kSlotLost,
    kSlotBehind,
    kSubscriptionStopped,
  };
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"nothing_restorable", "repository_conflict", "backup_overdue", "verification_failed",
       "verification_old", "backups_unscheduled", "single_copy", "files_unusable", "certificate_ending",
       "connections_full", "pages_differ", "repository_unguarded", "slot_lost", "slot_behind",
       "subscription_stopped"});

  Kind kind;
  std::string text;  // With the next step.

  [[nodiscard]] std::string_view name() const { return kNames.at(std::to_underlying(kind)); }
  [[nodiscard]] bool is_about_repository() const { return kind < Kind::kBackupsUnscheduled; }
};

[[nodiscard]] std::vector<Concern> concerns_about(const repo::Inspection& repository, const Config& config,
                                                  WallTime time);
// With those about the repository, on the primary.
[[nodiscard]] std::vector<Concern> concerns_about(const NodeStatus& status, const Config& config,
                                                  WallTime time);
// That the node's file asks for another schedule than the shard's.
[[nodiscard]] std::optional<Concern> concern_about(const SettingsView& settings, const std::string& node);

}  // namespace tideline
