// The catalog as rows of one tree, so it is as transactional, durable and replicated as any table.
#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "runtime/sync.h"
#include "sql/catalog/records.h"
#include "sql/expr/binder.h"
#include "sql/own_count.h"

namespace tideline::sql {

using CatalogPtr = std::shared_ptr<const Catalog>;

// Names a catalog without keeping it, whichever session's pointer it was made from.
class WeakCatalog {
 public:
  WeakCatalog() = default;
  explicit WeakCatalog(const CatalogPtr& catalog) : original_(original_of(catalog)) {}

  [[nodiscard]] bool is(const CatalogPtr& catalog) const {
    const CatalogPtr& other = original_of(catalog);
    return !original_.owner_before(other) && !other.owner_before(original_);
  }
  [[nodiscard]] bool expired() const { return original_.expired(); }
  [[nodiscard]] CatalogPtr lock() const { return original_.lock(); }

 private:
  std::weak_ptr<const Catalog> original_;
};

inline constexpr TreeId kObjectTree = txn::catalog_tree(0);
inline constexpr TreeId kOidSequence = txn::catalog_tree(1);
inline constexpr TreeId kRowNumberSequence = txn::catalog_tree(2);
inline constexpr TreeId kErasedColumnsTree = txn::catalog_tree(3);  // See ddl/column_eraser.h.
inline constexpr TreeId kDescriptionTree = txn::catalog_tree(4);    // See table_description.h.

// What a key of kObjectTree stands for, if that is a table's definition, or a relation's name in some schema.
[[nodiscard]] std::optional<Oid> table_in_key(ByteView key);
[[nodiscard]] std::optional<std::string_view> name_in_key(ByteView key);

// What `snapshot` sees. Shares unchanged tables with `previous`, which may be null.
[[nodiscard]] CatalogPtr load_catalog(txn::Transaction& transaction, const txn::Snapshot& snapshot,
                                      const Catalog* previous);
// About what it holds beyond the objects that its versions share.
[[nodiscard]] std::size_t unshared_bytes(const Catalog& catalog);
// How often this process has loaded one. Each load takes time by the size of the whole catalog.
[[nodiscard]] std::uint64_t catalogs_loaded();

// Of the table's record, which `snapshot` must see.
[[nodiscard]] txn::RowHeader version_of_definition(txn::Transaction& transaction,
                                                   const txn::Snapshot& snapshot, const Table& table);

// The last few committed versions, for all sessions. Thread-safe.
class CatalogCache {
 public:
  // `transaction` must not have changed the catalog.
  [[nodiscard]] CatalogPtr get(txn::Transaction& transaction, const txn::Snapshot& snapshot);
  // Of all that get() has loaded. It may be outdated.
  [[nodiscard]] CatalogPtr newest();
  // No budget counts a catalog, so all idle sessions together may keep only a few versions alive.
  [[nodiscard]] bool may_keep_idle(const CatalogPtr& catalog);

 private:
  Mutex mutex_;
  std::deque<CatalogPtr> recent_;  // Guarded by mutex_. The newest first.
  Mutex idle_mutex_;               // Guards the two below, and is not held during a load.
  CatalogPtr newest_;
  std::vector<WeakCatalog> kept_idle_;
};

// Callers hold the lock of each object that they replace or erase.
class CatalogWriter {
 public:
  explicit CatalogWriter(txn::Transaction& transaction) : transaction_(transaction) {}

  [[nodiscard]] Oid new_oid();
  // Waits for a transaction that is creating or dropping the same name. Throws 42P07.
  void claim_name(Oid schema, const std::string& name);
  void release_name(Oid schema, const std::string& name);

  void put(const Table& table);
  void put(const Sequence& sequence);
  void put(const StoredRole& role);
  void put_shard_id(const std::string& id);
  void put_casing(Casing casing);
  void put_upgrade_mark();
  void grant_temporary(Oid grantee, bool granted);
  void erase(const Table& table);
  void erase(const Sequence& sequence);
  void erase(const StoredRole& role);
  template <ExtendedObject T>
  void put(const T& object) {
    put_row(object_key(T::kKind, object.oid), encode_record(object));
  }
  template <ExtendedObject T>
  void erase(const T& object) {
    erase_row(object_key(T::kKind, object.oid));
  }

 private:
  static Bytes object_key(ObjectKind kind, Oid oid);
  void put_row(ByteView key, ByteView record);
  void erase_row(ByteView key);

  txn::Transaction& transaction_;
};

// The names in a CHECK or an index predicate; without a table, in a DEFAULT.
class TableScope : public Scope {
 public:
  TableScope(const Table* table, std::string_view construct) : table_(table), construct_(construct) {}
  ExprPtr column(std::span<const std::string_view> names, int location) override;
  BoundSubquery subquery(const PgQuery__Node& select, int location) override;
  void allow_aggregate(int location) override;

 private:
  const Table* table_;
  std::string_view construct_;
};

}  // namespace tideline::sql
