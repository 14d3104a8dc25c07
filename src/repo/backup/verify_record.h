// What verifications leave in the repository. Both kinds hold nothing of the data, and are plain text unless
// the repository is encrypted:
//
//   reports/<time>-<random>.txt    One for each verification.
//   findings/<report's name>-<n>   One for each check that failed, until the same has been checked again.
//
// Sealed findings lie in findings/sealed/. 0.5.0 wrote plain ones into an encrypted repository too, as anyone
// could without the key. Those count only until the repository is vetted; see store/vetted_mark.h.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "repo/store/repository.h"

namespace tideline::repo {

inline constexpr const char* kReportsFolder = "reports";

// One part of a verification, and how much it looked at.
struct Check {
  enum class Kind : std::uint8_t { kObjects, kStructure, kRestore, kStatements, kIncrementals };

  Kind kind = Kind::kObjects;
  // kRestore: the backup, or nothing for the archive alone. kStatements: their checksum.
  std::string subject;
  Lsn reached;
  bool whole = true;  // kObjects: it read every object. The others: it followed the present history.
  bool passed = true;
  std::set<std::string> damaged;  // kObjects: their keys.
  std::uint64_t timeline = 0;     // Of `reached`.

  // Whether it would have met what the other did, if that were still there.
  [[nodiscard]] bool covers(const Check& failed) const;
  [[nodiscard]] std::string describe() const;
};

// A failure that still stands.
struct Finding {
  std::string key;
  std::string report;  // Its key.
  Check check;

  [[nodiscard]] bool is_sealed() const;
};
[[nodiscard]] Result<std::vector<Finding>> read_findings(Repository& repository, const std::stop_token& stop);
// Replaces the plain findings of an encrypted repository by sealed ones. It may be repeated.
[[nodiscard]] Result<> seal_plain_findings(Repository& repository, const std::stop_token& stop);
[[nodiscard]] std::set<std::string> damaged_objects(const std::vector<Finding>& findings);
// One of them that a restore from that backup reads.
[[nodiscard]] std::optional<std::string> damaged_in_backup(const std::set<std::string>& keys,
                                                           const std::string& id);
// Those of them that are damaged now.
[[nodiscard]] Result<std::set<std::string>> still_damaged(Repository& repository, std::set<std::string> keys,
                                                          const std::stop_token& stop);

struct VerificationRecord {
  WallTime time;
  std::string details;  // Lines of the report.
  bool passed = false;
  std::vector<Check> checks;
  std::vector<Finding> earlier;  // Those that stood when it began.
};
// Stores the report and the findings, and removes the earlier findings that it covers, or whose backup has
// expired. Gives the report's key.
[[nodiscard]] Result<std::string> store_verification(Repository& repository, const VerificationRecord& record,
                                                     const std::stop_token& stop);

// What a stored report says.
struct Verification {
  std::string key;
  WallTime time;
  bool passed = false;
  std::string text;
  bool authentic = true;  // Not if an encrypted repository has it as plain text, as 0.5.0 wrote it.
};
[[nodiscard]] Result<Verification> read_verification(Repository& repository, const std::string& key,
                                                     const std::stop_token& stop);
[[nodiscard]] Result<std::optional<Verification>> last_verification(Repository& repository,
                                                                    const std::stop_token& stop);

}  // namespace tideline::repo
