// The statements that act on the session itself: SET, SHOW, PREPARE, cursors and their kin.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "sql/session/transaction_block.h"

namespace tideline::sql {

class Commands {
 public:
  Commands(Runtime& runtime, Portals& portals, TransactionBlock& block)
      : runtime_(runtime), portals_(portals), block_(block) {}

  // Zero leaves a type for describe() to infer.
  void declare_parameters(Prepared& prepared, std::span<const Oid> types);
  enum class Locks : std::uint8_t { kTaken, kLeftToPortal };
  // Infers the types of parameters, and finds the columns of the result. Whatever a client is told must be
  // found under the statement's locks, or it would be that of a table which DDL is just replacing.
  void describe(Prepared& prepared, Locks locks = Locks::kTaken);
  // The same, for a statement that the client may run again under another tideline.as_of.
  void describe_for_moment(Prepared& prepared);
  [[nodiscard]] bool is_of_other_moment(const Prepared& prepared) const {
    return prepared.origin && prepared.origin->moment != runtime_.settings.effects().as_of;
  }
  // Prepares such a statement again. Throws ResultChanged if the client knows types that no longer hold.
  void follow_moment(std::string_view name);
  void types_were_told(std::string_view name);
  // Throws ResultChanged if the columns are no longer those that it was prepared with.
  void check_description(Prepared& prepared);
  // Gives a provisional statement its later types, once the transaction that prepared it has ended. Throws
  // ResultChanged if the client knows the earlier ones, and those would mislead it.
  void renew(std::shared_ptr<Prepared>& prepared, bool to_describe = false);
  // The columns of FETCH and EXECUTE are those of whatever has the name when the portal is bound.
  void describe_again(Portal& portal);
  // Starts a statement that has a plan, and gives nothing; or runs one that has none, and gives its tag.
  // `among_others` is true in a query text of several statements, which counts as a block.
  std::optional<std::string> start(Portal& portal, bool among_others);

  // Only the unnamed one may be replaced. Throws 42P05.
  void add_statement(std::string_view name, std::shared_ptr<Prepared> prepared);
  // Throws 26000.
  [[nodiscard]] std::shared_ptr<Prepared>& find_statement(std::string_view name);
  [[nodiscard]] const Prepared* statement_if_any(std::string_view name) const;
  void close_statement(std::string_view name);

  // For a session that moves: see Movable. The third is false for a key that is not a statement's.
  void put_changes(Bytes& changes) const;
  void forget_changes();
  [[nodiscard]] bool restore(ByteView key, ByteView value);
  // Prepares a statement that has moved here, unless that is done. Throws ResultChanged.
  using Preparer =
      std::function<std::shared_ptr<Prepared>(std::string_view text, std::span<const Oid> types)>;
  void wake(std::string_view name, const Preparer& prepare = {});
  // Null until then, and if there is none.
  [[nodiscard]] std::shared_ptr<Prepared>* find_awake(std::string_view name);

 private:
  struct TextHash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    std::size_t operator()(std::string_view text) const { return boost::hash<std::string_view>()(text); }
  };
  struct Named {
    std::shared_ptr<Prepared> prepared;
    MemoryCharge memory;
    bool types_were_told = false;
    Bytes saved;  // Instead of `prepared`, until wake().
  };

  [[nodiscard]] Named* find_named(std::string_view name);
  void note_change(std::string_view name);
  void close_named_statements();
  std::unique_ptr<Plan> plan_to_describe(Prepared& prepared, Locks locks);
  void compare_with_newest(Prepared& prepared, ParameterTypes given);
  std::string run(Portal& portal, bool among_others);
  [[nodiscard]] bool is_in_block(bool among_others) const;
  // Also sets its columns.
  ExprPtr bind_call(Prepared& prepared);
  std::optional<std::string> call(Portal& portal, bool among_others);
  std::string set(const PgQuery__VariableSetStmt& statement, bool in_block);
  void prepare(const Portal& portal, const PgQuery__PrepareStmt& statement);
  void bind_arguments(Portal& portal, const PgQuery__ExecuteStmt& statement);
  void declare(const Portal& portal, const PgQuery__DeclareCursorStmt& statement);
  std::string discard(const PgQuery__DiscardStmt& statement);
  std::unique_ptr<Plan> plan_show(const PgQuery__VariableShowStmt& statement);
  std::unique_ptr<Plan> plan_fetch(const PgQuery__FetchStmt& statement);
  std::unique_ptr<Plan> plan_session_query(const Node& statement);

  Runtime& runtime_;
  Portals& portals_;
  TransactionBlock& block_;
  Named unnamed_;
  boost::unordered_flat_map<std::string, Named, TextHash, std::equal_to<>> statements_;
  std::set<std::string> changed_;  // Since forget_changes().
  bool has_unnamed_changed_ = false;
};

}  // namespace tideline::sql
