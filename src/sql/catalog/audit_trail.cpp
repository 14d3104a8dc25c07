#include "sql/catalog/audit_trail.h"

#include "sql/catalog/records.h"
#include "sql/error.h"

namespace tideline::sql {

void fields(auto& io, Is<AuditEntry> auto& x) {
  io(x.kind, x.author, x.role, x.client, x.text, x.objects);
  io.optional();
}

namespace {

constexpr char kEntryKey = 'e';  // Then the time.
constexpr char kRoleKey = 'r';   // Then the oid.

constexpr std::size_t kEntryKeyBytes = 1 + sizeof(std::uint64_t);
constexpr auto kMostDelay = 10us;  // An entry is a little later if its time was taken.

Bytes key_at(WallTime time) {
  const auto micros = std::chrono::duration_cast<std::chrono::microseconds>(time.time_since_epoch()).count();
  return kEntryKey +
         Bytes(bytes_of(std::byteswap(static_cast<std::uint64_t>(std::max<std::int64_t>(micros, 0)))));
}

WallTime time_in(ByteView key) {
  return WallTime(std::chrono::microseconds(std::byteswap(load<std::uint64_t>(&key[1]))));
}

Bytes key_of_role(Oid role) { return kRoleKey + Bytes(bytes_of(role)); }

}  // namespace

Bytes AuditEntry::encode() const { return key_at(time) + encode_fields(*this, RecordVersion::kExtended); }

std::optional<AuditEntry> AuditEntry::decode(ByteView encoded) try {
  if (encoded.size() < kEntryKeyBytes) return std::nullopt;
  AuditEntry entry{time_in(encoded)};
  decode_fields(encoded.substr(kEntryKeyBytes), entry);
  return entry;
} catch (const SqlError&) {
  return std::nullopt;
}

void add_fact_to_trail(txn::Transaction& transaction, const AuditEntry& entry) {
  const Bytes record = encode_fields(entry, RecordVersion::kExtended);
  if (txn::Transaction::is_large(record)) return add_to_trail(transaction, entry);
  transaction.leave_out_of_summaries(kAuditTree);
  // Its key may be taken by another entry, and then stays that one's.
  for (WallTime time = entry.time; time <= entry.time + kMostDelay; time += 1us) {
    must(transaction.put_fact(kAuditTree, key_at(time), record));
    if (is_in_trail(transaction, entry)) return;
  }
  add_to_trail(transaction, entry);
}

void add_to_trail(txn::Transaction& transaction, const AuditEntry& entry) {
  transaction.leave_out_of_summaries(kAuditTree);
  const txn::Snapshot snapshot = must(transaction.latest_snapshot());
  const Bytes record = encode_fields(entry, RecordVersion::kExtended);
  WallTime time = entry.time;
  while (must(transaction.try_insert(snapshot, kAuditTree, key_at(time), record)) != txn::Insertion::kDone)
    time += 1us;
}

void read_trail(txn::Transaction& transaction, WallTime since, const std::function<bool(AuditEntry)>& visit) {
  const txn::Snapshot snapshot = must(transaction.latest_snapshot());
  const Bytes from = key_at(since);
  const Bytes until(1, kEntryKey + 1);
  txn::Cursor cursor = transaction.scan(snapshot, kAuditTree, {from, until});
  while (const txn::Row* row = must(cursor.next())) {
    AuditEntry entry{time_in(row->key)};
    decode_fields(row->value, entry);
    if (!visit(std::move(entry))) return;
  }
}

bool is_in_trail(txn::Transaction& transaction, const AuditEntry& entry) {
  bool found = false;
  read_trail(transaction, entry.time, [&](const AuditEntry& other) {
    if (other.time > entry.time + kMostDelay) return false;
    found = std::tie(other.kind, other.author, other.client, other.text) ==
            std::tie(entry.kind, entry.author, entry.client, entry.text);
    return !found;
  });
  return found;
}

void keep_name_of(txn::Transaction& transaction, const StoredRole& role) {
  transaction.leave_out_of_summaries(kAuditTree);
  must(transaction.insert(must(transaction.latest_snapshot()), kAuditTree, key_of_role(role.oid),
                          encode_record(role.name)));
}

std::optional<std::string> former_role_name(txn::Transaction& transaction, Oid role) {
  txn::Row row;
  if (!must(transaction.get(must(transaction.latest_snapshot()), kAuditTree, key_of_role(role), row)))
    return std::nullopt;
  std::string name;
  decode_record(row.value, name);
  return name;
}

}  // namespace tideline::sql
