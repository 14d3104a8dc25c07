#include "sql/ddl/subscriptions.h"

#include <algorithm>

#include "sql/catalog/subscriptions.h"
#include "sql/ddl/namespaces.h"
#include "sql/engine.h"
#include "sql/subscriber.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr Oid kSubscriptionNames = 6100;  // They are claimed as if in a schema with this oid.
constexpr std::size_t kMaxSubscriptions = 32;

// Each is taken out as it is read.
class SubscriptionOptions {
 public:
  explicit SubscriptionOptions(NodeList written) {
    for (const Node* node : written) {
      if (!left_.emplace(node->def_elem->defname, node->def_elem).second)
        throw SqlError(sqlstate::kSyntaxError, "conflicting or redundant options");
    }
  }

  bool flag(std::string_view name, bool otherwise) {
    const auto found = left_.extract(name);
    return found ? option_flag(*found.mapped()) : otherwise;
  }
  std::optional<std::string> text(std::string_view name) {
    const auto found = left_.extract(name);
    if (!found) return std::nullopt;
    return found.mapped()->arg == nullptr && name == "streaming" ? "on" : option_text(*found.mapped());
  }
  void refuse_others() const {
    if (left_.empty()) return;
    throw SqlError(sqlstate::kSyntaxError, "unrecognized subscription parameter: \"{}\"",
                   left_.begin()->first);
  }

 private:
  std::map<std::string_view, const PgQuery__DefElem*> left_;
};

std::string one_of(std::string_view option, std::string_view given,
                   std::initializer_list<std::string_view> choices) {
  if (std::ranges::count(choices, lowercase(given)) > 0) return lowercase(given);
  throw SqlError(sqlstate::kInvalidParameterValue, "unrecognized {} value: \"{}\"", option, given);
}

void read_lasting_options(SubscriptionOptions& options, const Catalog& catalog, Subscription& subscription) {
  if (const auto slot = options.text("slot_name")) {
    subscription.slot = *slot == "none" ? "" : *slot;
    subscription.shard_id = catalog.shard_id;
  }
  if (subscription.slot.size() > kMaxNameBytes ||
      subscription.slot.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") != std::string::npos) {
    throw SqlError(sqlstate::kInvalidName, "\"{}\" is not a valid replication slot name", subscription.slot)
        .with_hint("Give a slot_name of lower case letters, numbers and underscores.");
  }
  subscription.binary = options.flag("binary", subscription.binary);
  subscription.disable_on_error = options.flag("disable_on_error", subscription.disable_on_error);
  subscription.run_as_owner = options.flag("run_as_owner", subscription.run_as_owner);
  subscription.password_required = options.flag("password_required", subscription.password_required);
  if (const auto origin = options.text("origin"))
    subscription.origin = one_of("origin", *origin, {"any", "none"});
  if (const auto level = options.text("synchronous_commit")) {
    subscription.synchronous_commit =
        one_of("synchronous_commit", *level,
               {"on", "off", "true", "false", "local", "remote_write", "remote_apply"});
  }
  if (const auto mode = options.text("streaming"); mode && lowercase(*mode) == "parallel") {
    subscription.streaming = 'p';
  } else if (mode) {
    subscription.streaming = parse_flag("streaming", *mode) ? 't' : 'f';
  }
  if (options.flag("two_phase", false)) throw unsupported("two-phase commit");
}

void add_publications(Subscription& subscription, NodeList names) {
  for (std::string& name : strings_of(names)) {
    if (std::ranges::count(subscription.publications, name) > 0)
      throw SqlError(sqlstate::kDuplicateObject, "publication name \"{}\" used more than once", name);
    subscription.publications.push_back(std::move(name));
  }
}

void drop_publications(Subscription& subscription, NodeList names) {
  for (const std::string& name : strings_of(names)) {
    if (std::erase(subscription.publications, name) > 0) continue;
    throw SqlError(sqlstate::kInvalidObjectDefinition, "publication \"{}\" is not in subscription \"{}\"",
                   name, subscription.name);
  }
  if (subscription.publications.empty())
    throw SqlError(sqlstate::kInvalidObjectDefinition,
                   "cannot drop all the publications from a subscription");
}

// It makes the node connect to wherever it says, and writes past triggers and foreign keys.
void require_right_to_subscribe(SchemaChange& change) {
  if (!change.user().superuser)
    throw SqlError(sqlstate::kInsufficientPrivilege, "must be superuser to manage subscriptions");
}

void claim_subscription_name(SchemaChange& change, const std::string& name) try {
  (void)change.claim(kSubscriptionNames, name);
} catch (const SqlError& error) {
  if (error.state != sqlstate::kDuplicateTable) throw;
  throw SqlError(sqlstate::kDuplicateObject, "subscription \"{}\" already exists", name);
}

// A copy to edit. Its worker commits nothing while the lock is held.
Subscription lock_subscription(SchemaChange& change, std::string_view name) {
  require_right_to_subscribe(change);
  for (Oid locked = 0;; change.acquire(locked, txn::LockMode::kExclusive)) {
    const Subscription* found = find_subscription(change.catalog(), name);
    if (found == nullptr)
      throw SqlError(sqlstate::kUndefinedObject, "subscription \"{}\" does not exist", name);
    if (std::exchange(locked, found->oid) == found->oid) return *found;
  }
}

// A schema change may be undone and made again, so slots are created and dropped only after it.
class SubscriptionStatement {
 public:
  SubscriptionStatement(Runtime& runtime, Subscriber& subscriber, bool in_block,
                        const std::function<void()>& commit)
      : runtime_(runtime), subscriber_(subscriber), in_block_(in_block), commit_(commit) {}

  void create(const PgQuery__CreateSubscriptionStmt& statement) {
    Subscription subscription;
    bool creates_slot = false;
    SchemaChange::run(runtime_, [&](SchemaChange& change) {
      subscription = {};
      creates_slot = define(change, statement, subscription);
    });
    subscriber_.expect_subscriptions();
    if (!creates_slot) return fix_start(subscription);
    write_progress(runtime_.transaction, subscription, kStreamEntry,
                   subscriber_.create_slot(runtime_, subscription));
    runtime_.notice(kSuccess, fmt::format("created replication slot \"{}\" on publisher", subscription.slot));
    commit_();
  }

  void alter(const PgQuery__AlterSubscriptionStmt& statement) {
    Subscription altered;
    edit(statement.subname, [&](SchemaChange& change, Subscription& subscription) {
      SubscriptionOptions options(NODES(statement, options));
      alter(change, statement, options, subscription);
      options.refuse_others();
      if (subscription.enabled && subscription.slot.empty())
        throw SqlError(sqlstate::kNotInPrerequisiteState, "a subscription without a slot cannot be enabled");
      ++subscription.revision;
      altered = subscription;
    });
    fix_start(altered);
  }

  void drop(const PgQuery__DropSubscriptionStmt& statement) {
    Subscription subscription;
    SchemaChange::run(runtime_, [&](SchemaChange& change) {
      subscription = {};
      if (statement.missing_ok != 0 && find_subscription(change.catalog(), statement.subname) == nullptr) {
        return runtime_.notice(
            kSuccess, fmt::format("subscription \"{}\" does not exist, skipping", statement.subname));
      }
      subscription = lock_subscription(change, statement.subname);
      change.drop_tree(subscription.tree);
      change.release(kSubscriptionNames, subscription.name);
      change.erase(subscription);
    });
    if (subscription.slot.empty()) return;
    if (subscription.shard_id != runtime_.latest_catalog()->shard_id) {
      return runtime_.notice(
          kSuccess, fmt::format("replication slot \"{}\" is left to the original shard", subscription.slot));
    }
    require_no_block("DROP SUBSCRIPTION");
    const std::shared_ptr<void> held = subscriber_.hold_back(subscription.oid);
    subscriber_.drop_slot(runtime_, subscription);
    commit_();
  }

  void rename(const PgQuery__RenameStmt& statement) {
    edit(statement.object->string->sval, [&](SchemaChange& change, Subscription& subscription) {
      claim_subscription_name(change, statement.newname);
      change.release(kSubscriptionNames, std::exchange(subscription.name, statement.newname));
    });
  }

  void set_owner(const PgQuery__AlterOwnerStmt& statement) {
    edit(statement.object->string->sval, [&](SchemaChange& change, Subscription& subscription) {
      const StoredRole& owner = find_role(change, *statement.newowner);
      if (!owner.superuser)
        throw SqlError(sqlstate::kInsufficientPrivilege, "the owner of a subscription must be a superuser");
      if (std::exchange(subscription.owner, owner.oid) != owner.oid) ++subscription.revision;
    });
  }

  void comment(const PgQuery__CommentStmt& statement) {
    edit(statement.object->string->sval, [&](SchemaChange& /*change*/, Subscription& subscription) {
      subscription.comment = statement.comment;
    });
  }

 private:
  void require_no_block(std::string_view what) const {
    if (in_block_)
      throw SqlError(sqlstate::kActiveTransaction, "{} cannot run inside a transaction block", what);
  }

  // A table that joins without a copy is taken to be as of the slot's position. If that were read only at the
  // first start, a rollback to before then would hide a gap.
  void fix_start(const Subscription& subscription) {
    txn::Transaction& transaction = runtime_.transaction;
    if (!adds_uncopied_table_ ||
        read_progress(transaction, must(transaction.latest_snapshot()), subscription, kStreamEntry))
      return;
    write_progress(transaction, subscription, kStreamEntry, subscriber_.locate_slot(runtime_, subscription));
  }

  void edit(std::string_view name, const std::function<void(SchemaChange&, Subscription&)>& action) {
    SchemaChange::run(runtime_, [&](SchemaChange& change) {
      Subscription subscription = lock_subscription(change, name);
      action(change, subscription);
      change.save(subscription);
    });
  }

  // Gives whether its slot is to be created.
  bool define(SchemaChange& change, const PgQuery__CreateSubscriptionStmt& statement,
              Subscription& subscription) {
    require_right_to_subscribe(change);
    subscription.slot = subscription.name = statement.subname;
    subscription.shard_id = change.catalog().shard_id;
    subscription.owner = change.user().oid;
    subscriber_.check_conninfo(subscription.conninfo = statement.conninfo);
    add_publications(subscription, NODES(statement, publication));

    SubscriptionOptions options(NODES(statement, options));
    const bool connects = options.flag("connect", true);
    const bool creates_slot = options.flag("create_slot", connects);
    const bool copies = options.flag("copy_data", connects);
    subscription.enabled = options.flag("enabled", connects);
    subscription.failover = options.flag("failover", false);
    read_lasting_options(options, change.catalog(), subscription);
    options.refuse_others();
    if (!connects && (creates_slot || copies || subscription.enabled))
      throw SqlError(sqlstate::kSyntaxError, "connect = false excludes enabled, create_slot and copy_data");
    if (subscription.slot.empty() && (creates_slot || subscription.enabled))
      throw SqlError(sqlstate::kSyntaxError,
                     "slot_name = NONE needs enabled = false and create_slot = false");
    if (creates_slot) require_no_block("CREATE SUBSCRIPTION ... WITH (create_slot = true)");

    claim_subscription_name(change, subscription.name);
    if (change.catalog().subscriptions.size() >= kMaxSubscriptions)
      throw SqlError(sqlstate::kLimitExceeded, "a shard has at most {} subscriptions", kMaxSubscriptions);
    subscription.oid = change.new_oid();
    subscription.tree = change.create_tree();
    if (connects) {
      refresh(change, subscription, copies);
    } else {
      runtime_.warn("01000", "subscription was created, but is not connected");
    }
    change.save(subscription);
    return creates_slot;
  }

  void alter(SchemaChange& change, const PgQuery__AlterSubscriptionStmt& statement,
             SubscriptionOptions& options, Subscription& subscription) {
    switch (statement.kind) {
      case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_OPTIONS:
        if (options.flag("failover", subscription.failover) != subscription.failover)
          throw unsupported("changing a subscription's failover option");
        return read_lasting_options(options, change.catalog(), subscription);
      case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_CONNECTION:
        return subscriber_.check_conninfo(subscription.conninfo = statement.conninfo);
      case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_ENABLED:
        subscription.enabled = options.flag("enabled", true);
        return;
      case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_SKIP: {
        const std::string given = options.text("lsn").value_or("");
        const Result<Lsn> commit = given == "none" ? Lsn() : Lsn::parse(given);
        if (!commit)
          throw SqlError(sqlstate::kInvalidParameterValue, "invalid WAL location (LSN): {}", given);
        subscription.skipped_commit = commit->offset();
        return;
      }
      case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_REFRESH:
        return refresh(change, subscription, options.flag("copy_data", true));
      case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_DROP_PUBLICATION:
        drop_publications(subscription, NODES(statement, publication));
        break;
      case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_SET_PUBLICATION:
        subscription.publications.clear();
        [[fallthrough]];
      default:
        add_publications(subscription, NODES(statement, publication));
    }
    const bool copies = options.flag("copy_data", true);
    if (options.flag("refresh", true)) refresh(change, subscription, copies);
  }

  void refresh(SchemaChange& change, Subscription& subscription, bool copies) {
    const std::map<Oid, SubscribedTable> before = std::exchange(subscription.tables, {});
    for (const auto& [schema, name] : subscriber_.published_tables(runtime_, subscription)) {
      const RelationName* found = change.catalog().find_name(change.require_schema(schema), name);
      if (found == nullptr)
        throw SqlError(sqlstate::kUndefinedTable, "relation \"{}.{}\" does not exist", schema, name);
      if (found->kind != RelationKind::kTable || change.catalog().views.contains(found->oid))
        throw wrong_kind(name, "table");
      const auto known = before.find(found->oid);
      if (known == before.end() && !copies) adds_uncopied_table_ = true;
      subscription.tables[found->oid] =
          known != before.end() ? known->second : SubscribedTable{change.new_oid(), copies};
    }
  }

  Runtime& runtime_;
  Subscriber& subscriber_;
  bool in_block_;
  bool adds_uncopied_table_ = false;
  const std::function<void()>& commit_;
};

std::string tag_of_subscription_statement(const Node& statement) {
  if (NODE_IS(statement, CREATE_SUBSCRIPTION_STMT)) return "CREATE SUBSCRIPTION";
  if (NODE_IS(statement, DROP_SUBSCRIPTION_STMT)) return "DROP SUBSCRIPTION";
  return NODE_IS(statement, COMMENT_STMT) ? "COMMENT" : "ALTER SUBSCRIPTION";
}

}  // namespace

bool is_about_subscription(const Node& statement) {
  return NODE_IS(statement, CREATE_SUBSCRIPTION_STMT) || NODE_IS(statement, ALTER_SUBSCRIPTION_STMT) ||
         NODE_IS(statement, DROP_SUBSCRIPTION_STMT) ||
         subject_of(statement) == PG_QUERY__OBJECT_TYPE__OBJECT_SUBSCRIPTION;
}

std::string run_subscription_statement(Runtime& runtime, const Node& statement, bool in_block,
                                       const std::function<void()>& commit) {
  std::string tag = tag_of_subscription_statement(statement);
  runtime.prepare_to_write(tag);
  Subscriber* subscriber = runtime.services.engine.subscriber();
  if (subscriber == nullptr) throw unsupported("a subscription outside a running node");
  SubscriptionStatement run(runtime, *subscriber, in_block, commit);
  if (NODE_IS(statement, CREATE_SUBSCRIPTION_STMT)) run.create(*statement.create_subscription_stmt);
  if (NODE_IS(statement, ALTER_SUBSCRIPTION_STMT)) run.alter(*statement.alter_subscription_stmt);
  if (NODE_IS(statement, DROP_SUBSCRIPTION_STMT)) run.drop(*statement.drop_subscription_stmt);
  if (NODE_IS(statement, RENAME_STMT)) run.rename(*statement.rename_stmt);
  if (NODE_IS(statement, ALTER_OWNER_STMT)) run.set_owner(*statement.alter_owner_stmt);
  if (NODE_IS(statement, COMMENT_STMT)) run.comment(*statement.comment_stmt);
  return tag;
}

}  // namespace tideline::sql
