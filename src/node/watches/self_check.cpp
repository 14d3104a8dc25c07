#include "node/watches/self_check.h"

#include "base/certificates.h"
#include "log/data_folder.h"
#include "node/config/etcd_files.h"
#include "runtime/ownership.h"

namespace tideline {
namespace {

constexpr Duration kGap = 5s;
constexpr Duration kLongestCutOff = 30s;

// Only what a node opens in place, since strangers may leave files here too.
Result<> check_files(const Path& data_dir) {
  TRY(check_read_and_write(data_dir));
  for (const std::string& name : list_directory(data_dir).value_or(std::vector<std::string>())) {
    if (std::ranges::count(data_folder::kFilesOpenedInPlace, name) > 0)
      TRY(check_read_and_write(data_dir / name));
  }
  for (const char* folder : data_folder::kFoldersOpenedInPlace) {
    TRY(check_read_and_write(data_dir / folder));
    for (const std::string& name : list_directory(data_dir / folder).value_or(std::vector<std::string>())) {
      if (!data_folder::belongs_to_disk(name)) TRY(check_read_and_write(data_dir / folder / name));
    }
  }
  return {};
}

std::vector<std::chrono::sys_seconds> ends_in(const Path& file) {
  return certificate_ends(file.empty() ? "" : read_file(file).value_or(""));
}

}  // namespace

SelfCheck::SelfCheck(Standing& standing, Links& links)
    : standing_(standing), links_(links), task_(start_task("self-check", [this](const std::stop_token& stop) {
        do {
          look(stop);
        } while (sleep_for(kGap, stop));
      })) {
  note_certificates(links.config);
}

void SelfCheck::look(const std::stop_token& stop) {
  const Config& config = links_.config;
  const Result<> checked = check_files(config.data_dir);
  const auto trusted =
      ends_in(config.etcd_peers.contains(config.name) ? etcd_authority_copy(config) : Path());
  const Result<Rehearsal> rehearsed = rehearse(stop);
  const bool adrift = standing_.view().state == NodeState::kStandby && !standing_.report().hears_primary;
  const std::scoped_lock lock(mutex_);
  if (!adrift) in_touch_at_ = now();
  unusable_file_ = checked ? "" : checked.error().message;
  etcd_authority_end_ = trusted.empty() ? std::nullopt : std::optional<WallTime>(std::ranges::max(trusted));
  // Any restart makes the shard weak for a moment, so a weakness counts when it is seen twice.
  const bool weak = rehearsed && !rehearsed->weakness.empty();
  const bool is_new = weak && !was_weak_;
  was_weak_ = weak;
  rehearsal_ = rehearsed && !is_new ? std::optional(*rehearsed) : std::nullopt;
}

Result<Rehearsal> SelfCheck::rehearse(const std::stop_token& stop) {
  if (links_.records.follows()) return fail(only_follows());
  const std::optional<ShardRecord> record = links_.records.known();
  if (!standing_.view().serving() || !record || record->electing() || !links_.is_member(*record))
    return fail(ErrorCode::kUnavailable, "{} is changing its role", links_.config.name);
  Canvass answers =
      links_.peers->canvass(record->members, {.patience = links_.config.failover_timeout}, stop);
  answers.reports.push_back(standing_.report());
  return tideline::rehearse(*record, links_.config.name, answers.reports);
}

void SelfCheck::note_certificates(const Config& config) {
  std::map<std::string, WallTime> ends;
  for (const auto& [setting, file] : {std::pair{"tls_cert_file", config.tls.certificate},
                                      {"tls_ca_file", config.tls.authority},
                                      {"etcd_cert_file", config.etcd_tls.certificate},
                                      {"etcd_ca_file", config.etcd_tls.authority}}) {
    const auto found = ends_in(file);
    if (found.empty()) continue;
    // A chain needs all of its links, and a list of authorities only one.
    const bool is_chain = std::string_view(setting).ends_with("cert_file");
    ends[setting] = is_chain ? std::ranges::min(found) : std::ranges::max(found);
  }
  const std::scoped_lock lock(mutex_);
  certificate_ends_ = std::move(ends);
}

void SelfCheck::describe(NodeStatus& status) const {
  const std::scoped_lock lock(mutex_);
  status.certificate_ends = certificate_ends_;
  if (etcd_authority_end_) status.certificate_ends[kAuthorityInEtcd] = *etcd_authority_end_;
  status.rehearsal = rehearsal_;
  status.cut_off = status.following.empty() && now() - in_touch_at_ > kLongestCutOff;
  status.unusable_file = unusable_file_;
}

}  // namespace tideline
