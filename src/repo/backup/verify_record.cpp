#include "repo/backup/verify_record.h"

#include <algorithm>
#include <iomanip>
#include <nlohmann/json.hpp>
#include <ranges>
#include <sstream>

#include "base/checksum.h"
#include "repo/archive/archive_index.h"
#include "repo/backup/backup_list.h"
#include "repo/backup/manifest.h"
#include "repo/store/names.h"
#include "repo/store/vetted_mark.h"

namespace tideline::repo {
namespace {

using nlohmann::json;

constexpr const char* kFindingsFolder = "findings";
constexpr const char* kSealedFindingsFolder = "findings/sealed";
constexpr std::string_view kReportTitle = "Tideline verify report";

std::string with_checksum(std::string_view text) {
  return fmt::format("{}crc32c: {:08x}\n", text, crc32c(text));
}

bool report_is_intact(std::string_view report) {
  const std::size_t last_line = with_checksum({}).size();
  return report.size() >= last_line && with_checksum(report.substr(0, report.size() - last_line)) == report;
}

Result<> store_report(Repository& repository, const std::string& key, std::string_view text,
                      const std::stop_token& stop) {
  return repository.is_encrypted() ? repository.put(key, text, stop)
                                   : repository.put_plain(key, Blob(text), stop);
}

struct StoredText {
  std::string text;
  bool authentic;
};

// The title tells the plain reports of 0.5.0 from those that are sealed.
Result<StoredText> load_report(Repository& repository, const std::string& key, const std::stop_token& stop) {
  Blob plain;
  TRY(repository.get_plain(key, plain, stop));
  if (!repository.is_encrypted() || plain.view().starts_with(kReportTitle))
    return StoredText{std::string(plain.view()), !repository.is_encrypted()};
  return StoredText{TRY(repository.get(key, stop)), true};
}

WallTime time_in(std::string_view report) {
  std::istringstream in(std::string(report.substr(report.find('\n') + 1)));
  std::tm fields{};
  std::int64_t micros = 0;
  in >> std::get_time(&fields, "time: %Y-%m-%dT%H:%M:%S.") >> micros;
  return WallTime(std::chrono::seconds(timegm(&fields))) + std::chrono::microseconds(micros);
}

std::optional<WallTime> time_in_name(std::string_view name) {
  std::istringstream in{std::string(name)};
  std::tm fields{};
  in >> std::get_time(&fields, "%Y%m%dT%H%M%SZ");
  return in ? std::optional(WallTime(std::chrono::seconds(timegm(&fields)))) : std::nullopt;
}

std::string encode(const Check& check) {
  return json{{"kind", check.kind},
              {"subject", check.subject},
              {"reached", check.reached.offset()},
              {"damaged", check.damaged},
              {"timeline", check.timeline}}
      .dump(-1, ' ', false, json::error_handler_t::replace);
}

// One that cannot be read stands until every object has been read again.
Check decode_failed(std::string_view text) {
  try {
    const json in = json::parse(text);
    return {in.at("kind"), in.at("subject"), Lsn(in.at("reached").get<std::uint64_t>()), true,
            false,         in.at("damaged"), in.value("timeline", std::uint64_t{0})};
  } catch (const json::exception&) {
    return {.passed = false};
  }
}

Result<> store_finding(Repository& repository, const std::string& report_name, const Check& check,
                       const std::stop_token& stop) {
  const std::string name = fmt::format("/{}-{}", report_name, std::to_underlying(check.kind));
  if (repository.is_encrypted()) return repository.put(kSealedFindingsFolder + name, encode(check), stop);
  return repository.put_plain(kFindingsFolder + name, Blob(encode(check)), stop);
}

Result<Bytes> load_finding(Repository& repository, const Finding& finding, const std::stop_token& stop) {
  if (finding.is_sealed()) return repository.get(finding.key, stop);
  Blob contents;
  TRY(repository.get_plain(finding.key, contents, stop));
  return Bytes(contents.view());
}

// Nobody can try that restore any more.
Result<bool> has_expired(Repository& repository, const Check& failed, const std::stop_token& stop) {
  if (failed.kind != Check::Kind::kRestore) return false;
  if (failed.subject.empty())
    return TRY(TRY(ArchiveIndex::open_timeline(repository, 0, stop)).expired_before()) > Lsn();
  return std::ranges::count(TRY(list_backup_ids(repository, stop)), failed.subject) == 0;
}

}  // namespace

bool Check::covers(const Check& failed) const {
  if (kind != failed.kind) return false;
  // Every verification reads the objects that a finding names.
  if (kind == Kind::kObjects) return whole || !failed.damaged.empty();
  const bool same_history = timeline != 0 && timeline == failed.timeline;
  return (whole || same_history) && subject == failed.subject && reached >= failed.reached;
}

std::string Check::describe() const {
  switch (kind) {
    case Kind::kObjects:
      return whole ? "objects are intact" : "objects that were damaged are intact";
    case Kind::kStructure:
      return "no backup or log is missing";
    case Kind::kIncrementals:
      return "no incremental backup lacks a change";
    case Kind::kRestore:
      return fmt::format("{} restores to {}", subject.empty() ? "the archive alone" : "backup " + subject,
                         reached);
    case Kind::kStatements:
      break;
  }
  return fmt::format("the statements with checksum {} hold at {}", subject, reached);
}

bool Finding::is_sealed() const { return Path(key).parent_path() == kSealedFindingsFolder; }

Result<std::vector<Finding>> read_findings(Repository& repository, const std::stop_token& stop) {
  std::vector<Finding> findings;
  for (const char* folder : {kFindingsFolder, kSealedFindingsFolder}) {
    Listing listing = TRY(repository.list(folder, stop));
    const bool may_be_forged =
        folder == kFindingsFolder && repository.is_encrypted() && !listing.objects.empty();
    if (may_be_forged && TRY(is_vetted(repository, stop))) listing.objects.clear();
    for (const auto& [name, bytes] : listing.objects) {
      Finding finding{fmt::format("{}/{}", folder, name),
                      fmt::format("{}/{}.txt", kReportsFolder, name.substr(0, name.rfind('-')))};
      const Result<Bytes> read = load_finding(repository, finding, stop);
      if (!read && read.error().code == ErrorCode::kNotFound) continue;
      // Else it is damaged, or another user's.
      if (!read && read.error().code != ErrorCode::kIo && read.error().code != ErrorCode::kCorrupt)
        return fail(read.error());
      finding.check = decode_failed(read.value_or(Bytes()));
      findings.push_back(std::move(finding));
    }
    if (listing.folders.empty() && !may_be_forged) break;  // Otherwise they may just have been sealed.
  }
  return findings;
}

Result<> seal_plain_findings(Repository& repository, const std::stop_token& stop) {
  if (!repository.is_encrypted()) return {};
  for (const Finding& finding : TRY(read_findings(repository, stop))) {
    if (finding.is_sealed()) continue;
    const Path sealed = Path(kSealedFindingsFolder) / Path(finding.key).filename();
    TRY(repository.put(sealed.string(), encode(finding.check), stop));
    TRY(repository.tidy(std::array{finding.key}, stop));
  }
  return {};
}

std::set<std::string> damaged_objects(const std::vector<Finding>& findings) {
  std::set<std::string> keys;
  for (const Finding& finding : findings)
    keys.insert(finding.check.damaged.begin(), finding.check.damaged.end());
  return keys;
}

std::optional<std::string> damaged_in_backup(const std::set<std::string>& keys, const std::string& id) {
  const std::string folder = fmt::format("{}/{}/{}/", kBackupsFolder, id, BackupFolder::kPages);
  const auto key = keys.lower_bound(folder);
  return key != keys.end() && key->starts_with(folder) ? std::optional(*key) : std::nullopt;
}

Result<std::set<std::string>> still_damaged(Repository& repository, std::set<std::string> keys,
                                            const std::stop_token& stop) {
  for (auto key = keys.begin(); key != keys.end();) {
    const auto read = key->starts_with(kReportsFolder) ? Bytes() : repository.get(*key, stop);
    if (!read && !is_about_contents(read.error())) return fail(read.error());
    key = read || read.error().code == ErrorCode::kNotFound ? keys.erase(key) : std::next(key);
  }
  return keys;
}

Result<std::string> store_verification(Repository& repository, const VerificationRecord& record,
                                       const std::stop_token& stop) {
  const std::string name = fmt::format("{}-{}", time_name(record.time), random_hex(3));
  std::string text =
      fmt::format("{}, version 1\ntime: {}\nresult: {}\n{}", kReportTitle, format_time(record.time),
                  record.passed ? "passed" : "FAILED", record.details);
  TRY(repository.prepare(stop));
  for (const Check& check : record.checks) {
    text += fmt::format("check: {}: {}\n", check.describe(), check.passed ? "passed" : "FAILED");
    if (!check.passed) TRY(store_finding(repository, name, check, stop));
  }
  for (const Finding& finding : record.earlier) {
    const auto covers = [&](const Check& check) { return check.covers(finding.check); };
    const bool settled = std::ranges::any_of(record.checks, covers) ||
                         has_expired(repository, finding.check, stop).value_or(false);
    if (!settled || !repository.remove(finding.key, stop))
      text += fmt::format("still failed: {}; see {}\n", finding.check.describe(), finding.report);
  }
  const std::string key = fmt::format("{}/{}.txt", kReportsFolder, name);
  TRY(store_report(repository, key, with_checksum(text), stop));
  return key;
}

Result<Verification> read_verification(Repository& repository, const std::string& key,
                                       const std::stop_token& stop) {
  const auto [text, authentic] = TRY(load_report(repository, key, stop));
  if (!report_is_intact(text)) return fail(ErrorCode::kCorrupt, "{} is damaged: wrong checksum", key);
  return Verification{key, time_in(text), text.contains("\nresult: passed\n"), text, authentic};
}

Result<std::optional<Verification>> last_verification(Repository& repository, const std::stop_token& stop) {
  const Listing reports = TRY(repository.list(kReportsFolder, stop));
  std::optional<Verification> last;
  std::string_view last_second;
  for (const auto& object : std::views::reverse(reports.objects)) {
    // Names give the time in seconds.
    const std::string_view second = std::string_view(object.name).substr(0, object.name.find('-'));
    if (last && second != last_second) break;
    const std::string key = fmt::format("{}/{}", kReportsFolder, object.name);
    auto read = read_verification(repository, key, stop);
    // Another user's cannot be read. If it failed, its findings say so.
    if (!read && read.error().code == ErrorCode::kIo) continue;
    if (!read && read.error().code == ErrorCode::kCorrupt) {
      // It is no proof that all is well, and nor is an older one. Its time is only known to the second.
      const auto time = time_in_name(second);
      if (!time) continue;
      read = Verification{key, *time + 999'999us, false, read.error().message + '\n'};
    }
    Verification report = TRY(std::move(read));
    if (!last || report.time > last->time) last = std::move(report);
    last_second = second;
  }
  if (last && last->passed && !last->authentic) return std::nullopt;  // Anyone could have written it.
  return last;
}

}  // namespace tideline::repo
