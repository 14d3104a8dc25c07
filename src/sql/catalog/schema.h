// What the catalog holds. A Catalog and all it points to is immutable, so sessions share it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "runtime/sync.h"
#include "sql/expr/expr.h"
#include "sql/types/key_codec.h"
#include "sql/types/object_names.h"
#include "sql/types/row_codec.h"
#include "txn/transaction.h"

namespace tideline::sql {

inline constexpr Oid kEveryRole = 0;  // PUBLIC, as a grantee.
inline constexpr std::size_t kMaxColumns = 1600;
inline constexpr std::size_t kMaxIndexes = 255;  // Of one table.
inline constexpr std::size_t kMaxIndexColumns = 32;

// Stored as text and bound when it is loaded. A kColumn's index is the table's column, from 0.
struct StoredExpr {
  std::string text;
  ExprPtr bound;   // As written, for display. Null when there is no expression.
  ExprPtr folded;  // Only as far as fold_literals() goes.
  explicit operator bool() const { return !text.empty(); }
};

enum class Identity : char { kNone = '\0', kAlways = 'a', kByDefault = 'd' };

struct Column {
  std::string name;
  Type type;
  bool not_null = false;
  std::string not_null_name;
  Identity identity = Identity::kNone;
  StoredExpr default_value;  // For an identity column, the call of its sequence. A domain's is only `folded`.
  OwnedValue missing;        // What rows that are older than the column hold.
  std::string comment;
  std::string not_null_comment;
  Oid domain = 0;          // If it has one, `type` is the domain's base type.
  bool generated = false;  // Then `default_value` computes it from the rest of its row, and is no default.
  bool owns_not_null = false;  // In a partition: it stays if the parent loses its NOT NULL.
};

// Older rows hold its value until ColumnEraser has come by. It is passed over.
struct DroppedColumn {
  std::uint16_t number = 0;  // Its place among all columns that the table has had, from 0.
  TypeId type = TypeId::kUnknown;
  bool stored = false;
};

inline constexpr std::uint16_t kNoColumn = UINT16_MAX;

struct KeyPart {
  std::uint16_t column = 0;  // kNoColumn for an expression.
  TypeId type = TypeId::kUnknown;
  KeyOrder order;
  StoredExpr expression;
  std::string operator_class;  // Only for display: under the C collation, a pattern class orders alike.
};

// Only CREATE INDEX CONCURRENTLY, or the failed rebuild of an old index, leaves one in any but the first.
enum class IndexState : std::uint8_t {
  kValid,
  kBuilding,   // Writers keep it in step, but it may lack older rows.
  kAbandoned,  // Its build failed. Nobody reads or writes it.
};

// Why an index that an earlier release filled may lack the entries that this one computes.
enum class IndexDoubt : std::uint8_t {
  kNone,
  kSlight,          // It calls a function that shows no sign of that. It stays in use.
  kCaughtErrors,    // Its function may have caught a refusal. Nobody reads it.
  kChangedMeaning,  // Nobody writes it either.
};

// The primary key's tree is the table's. Another index's entry is `parts -> row key` when it must be
// unique, and else `parts + row key -> nothing`. With INCLUDE, that value has its length before it and
// the included values after it.
struct Index {
  Oid oid = 0;
  Oid constraint_oid = 0;  // Set when it is a PRIMARY KEY or UNIQUE constraint, of the same name.
  std::string name;
  TreeId tree{};
  std::vector<KeyPart> parts;
  bool primary = false;
  bool unique = false;
  bool nulls_not_distinct = false;
  StoredExpr predicate;
  std::string comment;
  std::vector<std::uint16_t> included;  // The columns of INCLUDE.
  IndexState state = IndexState::kValid;
  Oid inherited_from = 0;       // In a partition, its parent's index.
  bool reads_settings = false;  // Derived: see expr/settings_read.h.
  bool inverted = false;        // USING gin. A row has many entries: see inverted_entries.h.
  bool vouched_for = false;     // This release has built or checked it. Set only where that can matter.
  IndexDoubt doubt = IndexDoubt::kNone;  // Derived: see index_doubt.h.

  // Whether it may answer a query, arbitrate a conflict or be referenced.
  [[nodiscard]] bool is_valid() const { return state == IndexState::kValid; }
  [[nodiscard]] bool has_expressions() const;
  // Of its parts and its predicate.
  [[nodiscard]] bool any_expression(const std::function<bool(const Expr&)>& test) const;
};

struct Check {
  Oid oid = 0;
  std::string name;
  StoredExpr condition;
  std::string comment;
  bool not_valid = false;  // Older rows may break it.
  Oid inherited_from = 0;
};

// By the letters of pg_constraint.
enum class KeyAction : char {
  kNone = 'a',
  kRestrict = 'r',
  kCascade = 'c',
  kSetNull = 'n',
  kSetDefault = 'd'
};

// It belongs to the child, the table that refers.
struct ForeignKey {
  Oid oid = 0;
  std::string name;
  std::vector<std::uint16_t> columns;
  Oid parent = 0;
  Oid parent_index = 0;
  std::vector<std::uint16_t> parent_parts;  // For each of `columns`, its place in that index.
  KeyAction on_update = KeyAction::kNone;
  KeyAction on_delete = KeyAction::kNone;
  std::vector<std::uint16_t> cleared_on_delete;  // Of SET NULL (a) or SET DEFAULT (a). Empty for all.
  bool match_full = false;
  bool deferrable = false;
  bool initially_deferred = false;
  bool not_valid = false;
  std::string comment;
  Oid inherited_from = 0;
};

// A publication lists the table: see publications.h.
struct Membership {
  Oid oid = 0;
  Oid publication = 0;
  std::vector<std::uint16_t> columns;  // Ascending. Empty for all.
  StoredExpr filter;
};

struct Trigger {
  // The bits of pg_trigger.tgtype. An *occasion* is kBefore or kAfter, perhaps kForRow, and one operation.
  using Flags = std::uint32_t;
  static constexpr Flags kAfter = 0;
  static constexpr Flags kForRow = 1;
  static constexpr Flags kBefore = 2;
  static constexpr Flags kInsert = 4;
  static constexpr Flags kDelete = 8;
  static constexpr Flags kUpdate = 16;
  static constexpr Flags kTruncate = 32;
  // Only a subscription writes as a replica.
  enum class State : char { kEnabled = 'O', kDisabled = 'D', kAlways = 'A', kOnReplica = 'R' };

  [[nodiscard]] static std::string_view word_for(Flags operation);
  [[nodiscard]] std::string_view timing() const { return has(kBefore) ? "BEFORE" : "AFTER"; }
  [[nodiscard]] bool has(Flags any_of) const { return (flags & any_of) != 0; }
  [[nodiscard]] bool is_constraint() const { return constraint_oid != 0; }
  [[nodiscard]] bool is_enabled(bool as_replica) const {
    return state == State::kAlways || state == (as_replica ? State::kOnReplica : State::kEnabled);
  }
  [[nodiscard]] bool is_timed_like(Flags other) const { return ((flags ^ other) & (kBefore | kForRow)) == 0; }
  [[nodiscard]] bool fires_on(Flags occasion, bool as_replica) const {
    return (flags & occasion) == occasion && is_timed_like(occasion) && is_enabled(as_replica);
  }

  Oid oid = 0;
  std::string name;
  Flags flags = 0;
  State state = State::kEnabled;
  std::vector<std::uint16_t> columns;  // Of UPDATE OF.
  StoredExpr condition;                // See triggers.h.
  Oid function = 0;
  std::vector<std::string> arguments;
  std::string comment;
  // Those of a constraint trigger. Its two names are changed separately.
  Oid constraint_oid = 0;
  std::string constraint_name;
  std::string constraint_comment;
  bool deferrable = false;
  bool initially_deferred = false;
  Oid inherited_from = 0;

  bool reads_whole_rows = false;  // Derived: whether its condition does.
};

// By the letters of pg_class.
enum class ReplicaIdentity : char { kDefault = 'd', kNothing = 'n', kFull = 'f', kIndex = 'i' };

using Privileges = std::uint16_t;
namespace privilege {
inline constexpr Privileges kSelect = 1;
inline constexpr Privileges kInsert = 2;
inline constexpr Privileges kUpdate = 4;
inline constexpr Privileges kDelete = 8;
inline constexpr Privileges kTruncate = 16;
inline constexpr Privileges kUsage = 32;
inline constexpr Privileges kReferences = 64;
inline constexpr Privileges kCreate = 256;
inline constexpr Privileges kExecute = 512;
inline constexpr Privileges kTrigger = 1024;
inline constexpr Privileges kTemporary = 2048;
}  // namespace privilege
using Grants = std::map<Oid, Privileges>;  // By grantee.

// Whether a test of privileges is about a whole object, or else about a column by its number_of().
inline constexpr std::uint16_t kWholeObject = UINT16_MAX;
inline constexpr std::uint16_t kAnyColumn = UINT16_MAX - 1;

// What all that has an owner has in common.
struct Object {
  Oid oid = 0;
  std::string name;
  Oid schema = kPublicSchemaOid;  // An index is in its table's.
  Oid owner = 0;
  TreeId tree{};
  Grants grants;
  std::string comment;
  std::map<std::uint16_t, Grants> column_grants;  // Of a table or a view, by number_of().
};

// A rule of row security: see policies.h.
struct Policy {
  enum class Command : char { kAll = '*', kSelect = 'r', kInsert = 'a', kUpdate = 'w', kDelete = 'd' };

  Oid oid = 0;
  std::string name;
  Command command = Command::kAll;
  bool permissive = true;
  std::vector<Oid> roles;
  Bytes filter;  // USING. Empty without one.
  Bytes check;   // WITH CHECK. Likewise.
  std::string comment;

  bool operator==(const Policy&) const = default;
};

struct RowSecurity {
  bool enabled = false;
  bool forced = false;           // On the table's owner too.
  std::vector<Policy> policies;  // By name.

  bool operator==(const RowSecurity&) const = default;
};

// By the letters of pg_partitioned_table.
enum class Partitioning : char { kNone = '\0', kRange = 'r', kList = 'l' };

struct BoundValue {
  enum class Kind : std::uint8_t { kValue, kMinValue, kMaxValue } kind = Kind::kValue;
  OwnedValue value;
};

// The keys that a partition holds: a range, a list, or else all that no other has.
struct PartitionBound {
  [[nodiscard]] bool is_default() const { return from.empty() && listed.empty(); }

  std::vector<BoundValue> from;
  std::vector<BoundValue> to;
  std::vector<BoundValue> listed;
};

// The rows of all three are logged, but only those of the first are published.
enum class Persistence : std::uint8_t { kPermanent, kUnlogged, kTemporary };
enum class OnCommit : std::uint8_t { kPreserveRows, kDeleteRows, kDrop };

// Rows are clustered by the primary key; without one, by a hidden number.
struct Table : Object {
  std::vector<Column> columns;
  std::vector<Index> indexes;  // The primary key first.
  std::vector<Check> checks;   // By name, which is the order in which they are tested.
  std::vector<ForeignKey> foreign_keys;
  std::vector<Oid> children;  // The tables that have a foreign key to this one.
  Oid newest_child_key = 0;   // So that each new one changes this record, and fails writers that predate it.
  std::vector<Trigger> triggers;  // By name, which is the order in which they fire.
  std::vector<Membership> memberships;
  ReplicaIdentity replica_identity = ReplicaIdentity::kDefault;
  Oid identity_index = 0;                      // For kIndex. It may have been dropped since.
  std::vector<DroppedColumn> dropped_columns;  // By number. They are not among `columns`.
  Persistence persistence = Persistence::kPermanent;
  OnCommit on_commit = OnCommit::kPreserveRows;  // Of a temporary table.
  bool materialized = false;  // It holds the rows of the View with its oid. Only REFRESH writes them.
  bool unpopulated = false;
  RowSecurity row_security;

  // See partitions.h.
  Partitioning partitioning = Partitioning::kNone;
  Index partition_key;  // Only its parts.
  Oid partition_of = 0;
  PartitionBound bound;
  Bytes index_shape;  // Derived: equal in partitions whose indexes are alike, one by one.

  RowCodec codec;  // Derived: see lay_out().
  std::string
      unbound_reason;  // Derived: why one of its expressions could not be loaded. Nobody may write it.
  bool calls_routines = false;  // Derived: whether one of its expressions does.

  [[nodiscard]] bool is_partitioned() const { return partitioning != Partitioning::kNone; }
  [[nodiscard]] const Index* primary_key() const {
    return !indexes.empty() && indexes[0].primary ? indexes.data() : nullptr;
  }
  [[nodiscard]] std::span<const Index> secondary_indexes() const {
    return std::span(indexes).subspan(primary_key() != nullptr ? 1 : 0);
  }
  [[nodiscard]] std::optional<std::uint16_t> find_column(std::string_view column) const;
  [[nodiscard]] std::vector<std::string> column_names() const;
  // Its place among all columns that the table has had, from 0: one less than PostgreSQL's attnum.
  [[nodiscard]] std::uint16_t number_of(std::uint16_t column) const;
  [[nodiscard]] bool has_constraint(std::string_view constraint) const;
  // Whether the row's key holds the column, so that its value does not.
  [[nodiscard]] bool in_key(std::uint16_t column) const;
  // Builds `codec` from the columns and the primary key.
  void lay_out();
};

struct Sequence : Object {
  TypeId type = TypeId::kInt8;
  txn::SequenceRules rules;
  Oid owning_table = 0;  // It is dropped with that table.
  std::uint16_t owning_column = 0;
  bool for_identity = false;
};

// One row of pg_auth_members.
struct GroupGrant {
  Oid group = 0;
  Oid grantor = 0;  // Zero for any superuser.
  bool admin = false;
  bool inherit = true;
  bool set = true;

  bool operator==(const GroupGrant&) const = default;
};

// What a role's new objects of one kind are granted.
struct DefaultGrants {
  // By the letters of pg_default_acl.
  enum class Kind : char { kTable = 'r', kSequence = 'S', kRoutine = 'f', kSchema = 'n' };

  Oid oid = 0;
  Oid schema = 0;  // Zero for all. Those of one schema add to these.
  Kind kind = Kind::kTable;
  Grants grants;
};

struct StoredRole {
  // Whether it has that role's privileges, by being it or through its groups. Being a superuser is apart.
  [[nodiscard]] bool inherits_from(Oid role) const { return std::ranges::binary_search(inherited, role); }
  [[nodiscard]] bool acts_for(Oid role) const { return superuser || inherits_from(role); }

  Oid oid = 0;
  std::string name;
  std::string verifier;
  bool can_login = false;
  bool superuser = false;
  bool can_create = false;  // Was granted CREATE on the schema "public".
  std::map<std::string, std::string> settings;
  bool can_create_schemas = false;  // Was granted CREATE on the database.
  bool replicates = false;          // Has REPLICATION.
  std::vector<GroupGrant> groups;
  bool inherits = true;  // Only the default for groups that it joins.
  bool creates_roles = false;
  bool bypasses_policies = false;
  std::int32_t connection_limit = -1;
  bool expires = false;
  std::int64_t valid_until = 0;  // Of its password, if it expires.
  std::vector<DefaultGrants> default_grants;

  // Derived, with what its groups give: see roles.h.
  std::vector<Oid> inherited;  // Ascending.
  bool reads_all = false;
  bool writes_all = false;
  bool may_create_in_public = false;
  bool may_create_schemas = false;
};

enum class RelationKind : char { kTable = 'r', kIndex = 'i', kSequence = 'S', kView = 'v' };

// Tables, indexes and sequences share one space of names in each schema.
struct RelationName {
  RelationKind kind;
  Oid oid;
  Oid table;  // An index's table; else `oid`.
};

struct Listing;
struct PartitionMap;
struct Routine;
struct Publishing;
struct Schema;
struct Subscription;
struct UserType;
struct View;

struct Catalog {
  std::uint64_t version = 0;       // The committed version that this is, or that its changes started from.
  std::string shard_id;            // Empty before the first primary has created the catalog.
  Casing casing = Casing::kAscii;  // Fixed when the catalog is created. Releases before 0.5.0 stored none.
  bool upgraded = false;           // See has_upgrade_mark().
  std::map<Oid, std::shared_ptr<const Table>> tables;
  std::map<Oid, std::shared_ptr<const Sequence>> sequences;
  std::map<Oid, std::shared_ptr<const View>> views;
  std::map<std::string, StoredRole, std::less<>> roles;
  std::map<Oid, const StoredRole*> roles_by_oid;
  // Of TEMPORARY on the database: the roles that were granted it, and kEveryRole if PUBLIC has lost it.
  std::set<Oid> temporary_exceptions;
  std::map<std::pair<Oid, std::string>, RelationName> names;  // By schema and name.
  std::map<Oid, Bytes> table_records;  // To tell which tables the next version can share.
  // See namespaces.h. The built-in schemas and types are in neither.
  std::map<Oid, std::shared_ptr<const Schema>> schemas;
  std::map<Oid, std::shared_ptr<const UserType>> types;
  std::map<std::pair<Oid, std::string>, Oid> schema_and_type_names;  // A schema's is under kNoSchema.
  std::map<Oid, std::shared_ptr<const Routine>> routines;
  std::multimap<std::pair<Oid, std::string>, const Routine*> routine_names;  // By schema and name.
  std::shared_ptr<Publishing> publishing;                       // Null while there is no publication.
  std::map<Oid, std::shared_ptr<PartitionMap>> partition_maps;  // Of each partitioned table.
  std::map<Oid, std::shared_ptr<const Subscription>> subscriptions;
  mutable Mutex listing_mutex;
  mutable std::shared_ptr<const Listing> listing;  // See system/objects.h.

  // Without the mark 0.4.0 would load this catalog and skip its triggers, and 0.6.0 would hold features back.
  [[nodiscard]] bool has_upgrade_mark() const { return upgraded || casing != Casing::kAscii; }
  [[nodiscard]] bool grants_temporary(Oid grantee) const {
    return temporary_exceptions.contains(grantee) != (grantee == kEveryRole);
  }
  // Null when absent.
  [[nodiscard]] const RelationName* find_name(Oid schema, std::string_view name) const;
  [[nodiscard]] const Table* find_table(Oid oid) const;
  [[nodiscard]] const Sequence* find_sequence(Oid oid) const;
  [[nodiscard]] const StoredRole* find_role(std::string_view name) const;
  [[nodiscard]] const StoredRole* find_role(Oid oid) const;
  [[nodiscard]] std::optional<std::string> name_of(Oid relation) const;
};

// "first_second_suffix", cut to the length of a name.
[[nodiscard]] std::string join_names(std::string_view first, std::string_view second,
                                     std::string_view suffix);

// Marks the columns that it reads, if there is an expression.
void mark_columns(const StoredExpr& expr, std::vector<bool>& columns);

// Appends these plain parts of `row`, which has a value for each of the table's columns.
void append_key_parts(std::span<const KeyPart> parts, const Value* row, Bytes& out);

}  // namespace tideline::sql
