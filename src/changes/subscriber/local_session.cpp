#include "changes/subscriber/local_session.h"

#include <algorithm>

#include "changes/origin_note.h"
#include "sql/catalog/partitions.h"
#include "sql/exec/shared_session.h"

namespace tideline::changes {

using sql::must;
using sql::SqlError;

void throw_diagnostic(const sql::Diagnostic& diagnostic) {
  SqlError error(sql::sqlstate::kInternalError, "{}", diagnostic.message);
  error.set_own_state(diagnostic.sqlstate);
  error.context = diagnostic.context;
  throw std::move(error).with_detail(diagnostic.detail).with_hint(diagnostic.hint);
}

bool has_replica_triggers(const sql::Catalog& catalog, const sql::Table& table) {
  return std::ranges::any_of(sql::tree_of(catalog, table), [](const sql::Table* part) {
    return std::ranges::any_of(part->triggers,
                               [](const sql::Trigger& each) { return each.is_enabled(true); });
  });
}

LocalSession::LocalSession(const Assignment& assignment, const std::stop_token& stop)
    : subscription_(assignment.subscription) {
  // These override the owner's own.
  const sql::Login login{.user = assignment.owner,
                         .settings = {{"application_name", "subscription " + subscription_.name},
                                      {"search_path", ""},
                                      {"statement_timeout", "0"},
                                      {"lock_timeout", "0"},
                                      {"transaction_timeout", "0"},
                                      {"default_transaction_isolation", "read committed"},
                                      {"default_transaction_read_only", "off"}}};
  auto connected = assignment.engine.connect(login, *this);
  require_success(connected);
  session_ = *std::move(connected);
  connection_ = &dynamic_cast<sql::Connection&>(*session_);
  runtime().settings.act_as_replica();
  killer_.emplace(stop, [this] { connection().kill(); });
}

const sql::Table* LocalSession::find_table(const sql::Catalog& catalog,
                                           const sql::Subscriber::TableName& name) {
  const sql::RelationName* found = runtime().resolve(catalog, name.first, name.second);
  return found != nullptr ? catalog.find_table(found->oid) : nullptr;
}

void LocalSession::begin() { run("BEGIN"); }

void LocalSession::begin_applying() {
  begin();
  must(runtime().transaction.claim_id());
  must(runtime().transaction.note(bytes_of(kOriginNote), {}));
}

void LocalSession::hold_definition() {
  must(runtime().transaction.lock_table(subscription_.oid, txn::LockMode::kRead));
  const sql::Catalog& catalog = *runtime().latest_catalog();
  const auto found = catalog.subscriptions.find(subscription_.oid);
  if (found == catalog.subscriptions.end() || found->second->revision != subscription_.revision)
    throw sql::terminated();
  if (!runtime().role(catalog).superuser)
    throw SqlError(sql::sqlstate::kInsufficientPrivilege, "its owner is no longer a superuser");
}

Lsn LocalSession::commit(sql::Oid entry, const sql::PublisherPosition& reached) {
  hold_definition();
  sql::write_progress(runtime().transaction, subscription_, entry, reached);
  run("COMMIT");
  return runtime().transaction.dependency();
}

std::map<sql::Oid, sql::PublisherPosition> LocalSession::progress() {
  begin();
  hold_definition();
  auto all = sql::read_all_progress(runtime().transaction, subscription_);
  run("COMMIT");
  return all;
}

void LocalSession::as_owner_of(const sql::Table& table, const std::function<void()>& write) {
  sql::Runtime& session = runtime();
  const sql::Oid role = subscription_.run_as_owner ? subscription_.owner : table.owner;
  const sql::Override rights(session.lent_role, role);
  const sql::Override user(session.lent_user, role);
  const sql::Settings::ScopedMark settings(session.settings);
  write();
  sql::end_settings_of_owner(session, settings);
}

bool LocalSession::execute(std::string_view statement, std::span<const sql::BoundParameter> parameters) {
  const sql::Override one_row(runtime().applies_row_change, true);
  require_success(session_->bind("", statement, parameters, {}));
  require_success(session_->execute("", 0));
  return met_row_;
}

void LocalSession::copy(std::string_view text, CopySource source) {
  source_ = std::move(source);
  run(text);
  source_ = {};
}

}  // namespace tideline::changes
