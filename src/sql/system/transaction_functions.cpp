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

Value own_id(const Call& call) {
  return Value::integer(
      static_cast<std::int64_t>(xid8_of(must(call.environment().session().transaction.claim_id()))));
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
  constexpr std::uint64_t kReserved = 3;
  constexpr std::uint64_t kInEpoch = UINT32_MAX - kReserved;
  const std::uint64_t number = txn::number_of(id);
  return (number / kInEpoch << 32) + number % kInEpoch + kReserved;
}

void add_transaction_functions(FunctionTable& table) {
  table.add("pg_current_xact_id", {}, kXid8, own_id).with_effect();
  table.add("txid_current", {}, kInt8, own_id).with_effect();
  table.add("pg_current_xact_id_if_assigned", {}, kXid8, own_id_if_assigned).with_effect();
  table.add("txid_current_if_assigned", {}, kInt8, own_id_if_assigned).with_effect();
  for (const TypeId content : {kText, kBytea}) {
    table.add("pg_logical_emit_message", {kBool, kText, content, kBool}, kLsn, emit_message).with_effect();
    table.add("pg_logical_emit_message", {kBool, kText, content}, kLsn, emit_message).with_effect();
  }
}

}  // namespace tideline::sql
