// Transactions' ids, and messages for the consumers of changes.
#include "sql/system/transaction_functions.h"
#include "pages/pages.h"
#include "sql/engine.h"
#include "sql/exec/row_notes.h"
#include "sql/expr/function.h"
#include "sql/moving.h"
#include "sql/types/log_position.h"
#include "txn/lanes.h"

namespace tideline::sql {
namespace {

using enum TypeId;

// PostgreSQL's tools expect no id to end in these 32 bits: 0, 1, 2, or all ones.
constexpr std::uint64_t kReservedIds = 3;
constexpr std::uint64_t kIdsInEpoch = UINT32_MAX - kReservedIds;

Value own_id(const Call& call) {
  Runtime& runtime = call.environment().session();
  txn::Transaction& own = runtime.transaction;
  const txn::TransactionId id =
      must(runtime.services.may_write_new_formats() ? own.tell_id() : own.claim_id());
  return Value::integer(static_cast<std::int64_t>(xid8_of(id)));
}

Value status_of(const Call& call) {
  const auto id = static_cast<std::uint64_t>(call[0].as_integer());
  const std::uint64_t in_epoch = (id & UINT32_MAX) - kReservedIds;
  if (in_epoch >= kIdsInEpoch) return {};
  switch (must(call.environment().session().transaction.fate_of((id >> 32) * kIdsInEpoch + in_epoch))) {
    case txn::Fate::kNotBegun:
      throw SqlError(sqlstate::kInvalidParameterValue, "transaction ID {} is in the future", id);
    case txn::Fate::kOpen:
      return call.keep("in progress");
    case txn::Fate::kCommitted:
      return call.keep("committed");
    case txn::Fate::kAborted:
      return call.keep("aborted");
    case txn::Fate::kUnknown:
      break;
  }
  return {};
}

Value own_id_if_assigned(const Call& call) {
  return call.environment().session().transaction.has_written() ? own_id(call) : Value();
}

// One that is not transactional is a transaction of its own.
Value emit_message(const Call& call) {
  Runtime& runtime = call.environment().session();
  const bool transactional = call[0].is_true();
  std::optional<txn::Transaction> alone;
  if (!transactional) {
    before_lasting_effect(runtime.client);
    alone.emplace(runtime.services.database).begin();
  }
  txn::Transaction& transaction = alone ? *alone : runtime.transaction;
  must(transaction.claim_id());
  const Lsn position = runtime.services.database.cache().log().end();
  Bytes head;
  Encoder(head).put(transactional ? kMessageNote : kLoneMessageNote).put(position).put_sized(call.text(1));
  must(transaction.note(head, call[2].as_bytes()));
  if (alone) runtime.transaction.depend_on(must(alone->commit()));
  return position_value(position);
}

}  // namespace

std::uint64_t xid8_of(txn::TransactionId id) {
  const std::uint64_t number = txn::number_of(id);
  return (number / kIdsInEpoch << 32) + number % kIdsInEpoch + kReservedIds;
}

void add_transaction_functions(FunctionTable& table) {
  table.add("pg_current_xact_id", {}, kXid8, own_id).with_effect();
  table.add("txid_current", {}, kInt8, own_id).with_effect();
  table.add("pg_current_xact_id_if_assigned", {}, kXid8, own_id_if_assigned).with_effect();
  table.add("txid_current_if_assigned", {}, kInt8, own_id_if_assigned).with_effect();
  table.add("pg_xact_status", {kXid8}, kText, status_of).with_effect();
  table.add("txid_status", {kInt8}, kText, status_of).with_effect();
  for (const TypeId content : {kText, kBytea}) {
    table.add("pg_logical_emit_message", {kBool, kText, content, kBool}, kLsn, emit_message).with_effect();
    table.add("pg_logical_emit_message", {kBool, kText, content}, kLsn, emit_message).with_effect();
  }
}

}  // namespace tideline::sql
