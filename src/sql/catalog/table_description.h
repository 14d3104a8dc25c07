// All that is needed to decode a table's notes, long after the table has changed or gone. It is stored under
// a digest of itself, by the first writer that needs it, and is never changed or removed.
#pragma once

#include "sql/catalog/namespaces.h"
#include "sql/catalog/publications.h"

namespace tideline::sql {

struct TableDescription {
  // An enum; or a domain, under the name of its base type.
  struct ColumnType {
    std::string schema;  // Empty for one that is built in.
    std::string name;
    std::map<std::int64_t, std::string> labels;  // By rank.
  };

  // A parent under whose name a publication gives a partition's changes.
  struct Outlet {
    std::uint32_t levels_up = 0;
    Oid oid = 0;
    std::string schema;
    std::string name;
    ReplicaIdentity replica_identity = ReplicaIdentity::kDefault;
    std::vector<std::uint16_t> identity_columns;
  };

  Table table;  // Only what decoding needs, with a membership for each publication that covers it.
  std::string schema;
  std::vector<Publication> publications;  // Only oids, names and actions.
  std::map<Oid, ColumnType> types;
  std::map<Oid, Outlet> outlets;  // By publication.
};

// Gives the number by which notes refer to it. `published` must be of this catalog.
[[nodiscard]] std::uint64_t store_description(txn::Transaction& transaction, const Catalog& catalog,
                                              const PublishedTable& published);
// Throws XX001 if it is not there.
[[nodiscard]] TableDescription load_description(txn::Database& database, std::uint64_t number);

}  // namespace tideline::sql
