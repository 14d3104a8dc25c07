#include "node/admin/revocations.h"

#include "base/certificates.h"
#include "base/logging.h"
#include "node/config/etcd_files.h"

namespace tideline::admin {
namespace {

constexpr Duration kLookGap = 500ms;
constexpr Duration kAnswerPatience = 1s;

Result<Serials> read_list(const Config& config) {
  return serials_revoked_in(TRY(read_file(revocation_list(config))));
}

Result<> write_list(const Config& config, const Serials& revoked) {
  return replace_file(revocation_list(config), TRY(make_revocation_list(revoked)));
}

// A revoked node cannot read the record that says so.
bool hears_of_own(const NodeStatus& status, const Credentials& credentials, const std::stop_token& stop) {
  if (status.etcd_error.empty() || !status.record) return false;
  return std::ranges::any_of(status.record->members, [&](const Member& member) {
    if (member.name == status.name) return false;
    const Result<Json> answer = call(member.admin, credentials, "member.mark", {{"shard_id", ""}},
                                     {.silence_limit = kAnswerPatience, .stop = stop});
    return !answer && answer.error().message.contains(kRevokedCaller);
  });
}

Result<> require_not_own(const Config& config, const Serials& revoked) {
  if (!revoked.contains(config.loaded_tls->own_serial())) return {};
  return fail(ErrorCode::kDenied,
              "{} was removed from the shard, and its certificate is revoked. To use this machine again, run "
              "`tideline node add`, and install the folder that it writes",
              config.name);
}

}  // namespace

Result<> recall_revocations(const Config& config) {
  if (!config.loaded_tls) return {};
  const Serials revoked = read_list(config).value_or(Serials());
  config.loaded_tls->set_revoked(revoked);
  return require_not_own(config, revoked);
}

Result<> give_etcd_a_revocation_list(const Config& config) {
  return read_list(config) ? Result<>() : write_list(config, {});
}

Task watch_revocations(Node& node, const Config& config, std::function<Credentials()> credentials,
                       std::function<void(const Error&)> on_own) {
  if (!config.loaded_tls) return {};
  return start_task("revocations", [&node, &config, credentials = std::move(credentials),
                                    on_own = std::move(on_own)](const std::stop_token& stop) {
    Serials revoked = read_list(config).value_or(Serials());
    for (bool was_stored = true; !stop.stop_requested(); sleep_for(kLookGap, stop)) {
      const NodeStatus status = node.status();
      if (status.record) revoked.insert(status.record->revoked.begin(), status.record->revoked.end());
      const std::uint64_t own = config.loaded_tls->own_serial();  // A reload may change it meanwhile.
      if (hears_of_own(status, credentials(), stop) && own == config.loaded_tls->own_serial())
        revoked.insert(own);
      config.loaded_tls->set_revoked(revoked);
      const bool is_needed = !revoked.empty() || path_exists(etcd_authority_copy(config));
      const Result<> stored =
          !is_needed || read_list(config) == revoked ? Result<>() : write_list(config, revoked);
      if (std::exchange(was_stored, stored.has_value()) && !stored)
        report_error("node.revocations_unwritten", "{}", stored.error().message);
      if (const Result<> stands = require_not_own(config, revoked); !stands) return on_own(stands.error());
    }
  });
}

}  // namespace tideline::admin
