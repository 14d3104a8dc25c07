// A session's run-time parameters. Changes are transactional, as in PostgreSQL.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "runtime/clock.h"
#include "sql/client.h"
#include "sql/error.h"
#include "sql/types/io.h"

namespace tideline::sql {

enum class IsolationLevel : std::uint8_t { kReadUncommitted, kReadCommitted, kRepeatableRead, kSerializable };

// Throws 22023.
[[nodiscard]] IsolationLevel parse_isolation(std::string_view text);
[[nodiscard]] std::string_view name_of(IsolationLevel level);
[[nodiscard]] SqlError unknown_setting(std::string_view name);
[[nodiscard]] std::int64_t parse_milliseconds(std::string_view setting, std::string_view text);
[[nodiscard]] bool parse_flag(std::string_view setting, std::string_view text);

class Settings {
 public:
  // What the engine reads for each statement, already parsed.
  struct Effects {
    Duration statement_timeout{};
    Duration lock_timeout{};
    Duration transaction_timeout{};
    Duration idle_in_transaction_timeout{};
    Duration idle_session_timeout{};
    IsolationLevel default_isolation = IsolationLevel::kReadCommitted;
    bool default_read_only = false;
    std::vector<std::string> search_path = {"$user", "public"};
    std::string as_of;  // Empty for the present.
    bool confirms_at_commit = false;
    bool avoids_whole_tables = false;
    bool wants_notices = true;
    bool wants_warnings = true;
    bool is_replica = false;
    bool counts_nested_statements = false;
    bool row_security = true;               // Off, a statement that a policy would limit fails.
    std::uint32_t role = 0;                 // By SET ROLE. Zero for none.
    std::optional<bool> prefers_variables;  // To columns of the same name.
    std::string binding;                    // All the values that have a say in how a text binds.
  };
  struct Shown {
    std::string name;
    std::string value;
  };

  struct ChosenRole {
    std::uint32_t oid = 0;
    bool superuser = false;
  };

  // Keeps `format` up to date.
  explicit Settings(FormatContext& format, MemoryAccount* account = nullptr);

  // Names are in any case. Without a value, restores the session's default. Throws 42704, 22023,
  // 55P02, or 0A000 for a value that PostgreSQL has and Tideline lacks.
  void set(std::string_view name, std::optional<std::string_view> value, bool local);
  void reset_all();  // But for the role.
  // For the server: skips the checks, and survives any rollback.
  void force(std::string_view name, std::string_view value);
  // For a subscription's session, and for good.
  void act_as_replica();
  // From now on a text may mean something else to this session than to any other.
  void bind_privately(std::uint32_t mark) {
    private_mark_ = mark;
    derive_effects();
  }
  // Makes the present values the session's defaults.
  void keep_as_defaults();

  // For a session that moves. It saves the defaults, and the values that a commit or a rollback would leave.
  enum class After : bool { kRollback, kCommit };
  void save(After after, Bytes& out) const;
  // Each goes through set(), since the bytes come from outside.
  void restore(ByteView saved);
  // Rises with each commit that has changed any, and with each new custom name.
  [[nodiscard]] std::uint64_t version() const { return version_; }

  [[nodiscard]] std::optional<Shown> show(std::string_view name) const;
  [[nodiscard]] std::vector<Shown> show_all() const;
  [[nodiscard]] const Effects& effects() const { return effects_; }

  // A moment to roll back to, by default the transaction's start. Each keeps one value of a setting at most.
  struct Mark {
    std::size_t at = 0;
    std::size_t outer = 0;  // Where the mark before it is.
  };
  // A mark for as long as this lives.
  class ScopedMark : public Mark {
   public:
    explicit ScopedMark(Settings& settings) : Mark(settings.mark()), settings_(settings) {}
    ScopedMark(const ScopedMark&) = delete;
    ScopedMark& operator=(const ScopedMark&) = delete;
    ~ScopedMark() { settings_.release(*this); }

   private:
    Settings& settings_;
  };

  [[nodiscard]] Mark mark() { return {undo_.size(), std::exchange(newest_mark_, undo_.size())}; }
  [[nodiscard]] bool changed_since(const Mark& mark) const { return undo_.size() > mark.at; }
  // Ends this mark and all later ones. The values stay.
  void release(const Mark& mark) noexcept;
  // Ends all later marks.
  void roll_back_to(const Mark& mark) {
    if (changed_since(mark)) undo(mark.at);
    newest_mark_ = undo_.size();
  }
  // The same, but the user's own settings keep their values until the transaction ends. That takes no memory
  // for each change, and so needs that there is no savepoint.
  void roll_back_all_but_custom(const Mark& mark);
  // Takes back the local values that were set between two marks, as a function's SET clauses are. What a
  // plain SET has changed since then stays.
  void end_override(const Mark& first, const Mark& last);
  void commit() {
    if (!undo_.empty()) end_local_values();
  }

  // Tells the client of each reported parameter that it does not know yet. False if no setting has
  // changed since the last call.
  bool report(Client& client) {
    if (changed_) send_changes(client);
    return std::exchange(changed_, false);
  }

  // Gives what a name for the setting "role" stands for, or throws. Without it, any name is taken for none.
  std::function<ChosenRole(std::string_view)> choose_role;

 private:
  struct Choice {
    std::string text;
    bool is_given = false;  // By a SET or at login, even if it equals the built-in default.
    ChosenRole role;        // Another role may get its name.
  };
  struct Values {
    Choice current;
    Choice after_commit;  // Differs under SET LOCAL.
    std::uint32_t plain_sets = 0;

    [[nodiscard]] std::size_t bytes() const { return current.text.size() + after_commit.text.size(); }
  };
  struct Entry {
    std::string name;
    Values values;
    Choice initial;
    std::optional<std::string> reported;
  };

  [[nodiscard]] std::optional<std::size_t> find(std::string_view name) const;
  [[nodiscard]] const std::string& value_of(std::string_view name) const;
  void assign(std::size_t index, Choice value, bool local);
  void undo(std::size_t mark);
  void discard(Values& values) noexcept;
  void end_local_values();
  void forget_undone_memory();
  void derive_effects();
  void send_changes(Client& client);

  FormatContext& format_;
  std::vector<Entry> entries_;  // The known ones in the order of their definitions, then the user's own.
  std::vector<std::pair<std::size_t, Values>> undo_;
  std::size_t newest_mark_ = 0;
  MemoryCharge memory_;
  Effects effects_;
  std::uint32_t private_mark_ = 0;
  std::uint64_t version_ = 1;
  bool changed_ = true;
};

}  // namespace tideline::sql
