#include "cli/key_change.h"

#include "cli/revocation.h"
#include "node/watches/self_check.h"
#include "runtime/task.h"

namespace tideline::cli {
namespace {

// The first is the one that issues.
std::string first_certificate(const std::string& authorities) {
  return authorities.substr(0, authorities.find("-----BEGIN", authorities.find("-----END")));
}

// As a node reports it. It tells a file from that of the round before.
Result<std::string> last_end_in(const Path& file) {
  const auto ends = certificate_ends(TRY(read_file(file)));
  if (ends.empty()) return fail(ErrorCode::kInvalid, "{} holds no certificate", file.string());
  return format_time(std::ranges::max(ends));
}

}  // namespace

KeyChange::KeyChange(const ShardKit& kit)
    : kit_(kit),
      secrets_(kit.shard_file().parent_path() / kSecretsFolder),
      next_authority_(kit.shard_file().parent_path() / "next-ca") {}

Result<KeyChange::Round> KeyChange::due() const {
  const Result<Identity> next = read_identity(next_authority_);
  if (!next && next.error().code != ErrorCode::kNotFound) return fail(next.error());
  const std::string trusted = TRY(read_file(secrets_ / "ca.crt"));
  if (!next || !trusted.contains(next->certificate) || trusted == next->certificate) return Round::kTrustBoth;
  return trusted.starts_with(next->certificate) ? Round::kDropOld : Round::kUseNew;
}

Result<> KeyChange::write(Round round) const {
  const std::string trusted = TRY(read_file(secrets_ / "ca.crt"));
  if (round == Round::kTrustBoth) {
    if (trusted != first_certificate(trusted)) {
      return fail(ErrorCode::kUnsupported, "{} holds more than the shard's authority, which this would drop",
                  (secrets_ / "ca.crt").string());
    }
    sleep_for(1s);  // So that no new certificate ends in the same second as an old one.
    const Identity next = TRY(make_authority("Tideline shard " + random_hex(4)));
    TRY(write_identity(next_authority_, next));
    return trust(trusted + next.certificate);
  }
  TRY(require_installed(round));
  const Identity next = TRY(read_identity(next_authority_));
  if (round == Round::kUseNew) {
    TRY(replace_keys(next));
    return trust(next.certificate + first_certificate(trusted));
  }
  TRY(trust(next.certificate));
  TRY(remove_file(next_authority_.string() + ".key"));
  return remove_file(next_authority_.string() + ".crt");
}

Result<> KeyChange::require_installed(Round due) const {
  const Survey survey = TRY(ShardLink::open(ShardChoice{.config = kit_.shard_file()})).survey();
  if (survey.etcd_error) return fail(survey.etcd_error->context("finding the shard's nodes"));
  std::map<std::string, Path> files{{"tls_ca_file", "ca.crt"}, {kAuthorityInEtcd, "ca.crt"}};
  if (due == Round::kDropOld) files.emplace("tls_cert_file", "tls.crt");
  for (const NodeView& node : survey.nodes) {
    const std::string& name = node.member.name;
    const Json loaded = TRY(survey.require_answering(name))->status.value("certificate_ends", Json());
    if (loaded.is_null()) return fail(ErrorCode::kUnsupported, "upgrade {} first", name);
    for (const auto& [use, file] : files) {
      const Path kept = kit_.node_folder(name) / kSecretsFolder / file;
      if (!loaded.contains(use) || loaded.at(use) == TRY(last_end_in(kept))) continue;
      return fail(ErrorCode::kConflict,
                  "the last round has not reached {}: its {} is not {}. Copy the files, reload tideline and "
                  "restart tideline-etcd there, and try again in a few seconds",
                  name, use, kept.string());
    }
  }
  return {};
}

Result<> KeyChange::replace_keys(const Identity& authority) const {
  for (const std::string& node : TRY(kit_.node_names())) TRY(note_certificate(kit_, node));
  const std::vector<Path> folders = TRY(kit_.secrets_folders());
  for (const Path& folder : folders) {
    const std::string old = TRY(read_file(folder / "tls.crt"));
    TRY(write_identity(folder / "tls", TRY(reissue_with_new_key(authority, old))));
  }
  return replace_file(secrets_ / "ca.key", authority.key);
}

Result<> KeyChange::trust(const std::string& authorities) const {
  const std::vector<Path> folders = TRY(kit_.secrets_folders());
  for (const Path& folder : folders) TRY(replace_file(folder / "ca.crt", authorities));
  return {};
}

}  // namespace tideline::cli
