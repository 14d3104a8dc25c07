#include "changes/replication_command.h"

#include <algorithm>
#include <array>
#include <map>

#include "sql/types/text.h"

namespace tideline::changes {
namespace {

using sql::SqlError;
using sql::unsupported;
using sql::sqlstate::kInvalidParameterValue;
using sql::sqlstate::kSyntaxError;
using Options = std::map<std::string, std::string>;

constexpr auto kCommands = std::to_array<std::string_view>(
    {"identify_system", "create_replication_slot", "alter_replication_slot", "drop_replication_slot",
     "start_replication", "read_replication_slot", "timeline_history", "base_backup", "upload_manifest"});

class Words {
 public:
  explicit Words(std::string_view text) : rest_(sql::trim_spaces(text)) {}

  // In lower case. Empty unless a word, a number or a position comes next.
  [[nodiscard]] std::string peek() const {
    const auto is_part = [](char c) {
      return sql::is_letter(c) || sql::is_digit(c) || c == '_' || c == '$' || c == '/' ||
             static_cast<unsigned char>(c) > 0x7F;
    };
    return sql::lowercase({rest_.begin(), std::ranges::find_if_not(rest_, is_part)});
  }
  bool take(std::string_view keyword) { return peek() == keyword && skip(keyword.size()); }
  bool take(char mark) { return rest_.starts_with(mark) && skip(1); }
  void expect(const auto& token) {
    if (!take(token)) throw unexpected();
  }

  std::string word() {
    std::string next = peek();
    if (next.empty()) throw unexpected();
    skip(next.size());
    return next;
  }
  std::string identifier() { return rest_.starts_with('"') ? quoted() : word(); }

  // "(name 'value', flag)", if that comes next.
  Options options() {
    Options all;
    if (!take('(')) return all;
    do {
      const std::string name = identifier();
      std::string value = "true";
      if (!rest_.starts_with(',') && !rest_.starts_with(')'))
        value = rest_.starts_with('\'') ? quoted() : identifier();
      add(all, name, std::move(value));
    } while (take(','));
    expect(')');
    return all;
  }
  static void add(Options& options, const std::string& name, std::string value) {
    if (!options.emplace(name, std::move(value)).second)
      throw SqlError(kSyntaxError, "conflicting or redundant options");
  }

  void finish() {
    take(';');
    if (!rest_.empty()) throw unexpected();
  }

 private:
  bool skip(std::size_t size) {
    rest_ = sql::trim_spaces(rest_.substr(size));
    return true;
  }

  std::string quoted() {
    const char quote = rest_.front();
    std::string text;
    for (std::size_t at = 1; at < rest_.size(); text += rest_[at++]) {
      if (rest_[at] != quote || (++at < rest_.size() && rest_[at] == quote)) continue;
      skip(at);
      return text;
    }
    throw SqlError(kSyntaxError, "unterminated quoted string");
  }

  [[nodiscard]] SqlError unexpected() const {
    if (rest_.empty()) return {kSyntaxError, "syntax error at end of input"};
    return {kSyntaxError, "syntax error at or near \"{}\"", sql::first_characters(rest_, 20)};
  }

  std::string_view rest_;
};

SqlError physical_replication() {
  return unsupported("physical replication")
      .with_hint(R"(Use "tideline backup create" or "tideline node add".)");
}

SqlError bad_value(std::string_view name, std::string_view value) {
  return {kInvalidParameterValue, R"(unrecognized value for option "{}": "{}")", name, value};
}

bool flag(std::string_view name, std::string_view value) {
  const std::string word = sql::lowercase(value);
  if (word == "true" || word == "on" || word == "1") return true;
  if (word == "false" || word == "off" || word == "0") return false;
  throw bad_value(name, value);
}

void check_slot_options(const Options& options) {
  for (const auto& [name, value] : options) {
    if (name != "failover" && name != "two_phase")
      throw SqlError(kSyntaxError, "unrecognized option: {}", name);
    if (flag(name, value) && name == "two_phase") throw unsupported("two-phase commit");
  }
}

// As before PostgreSQL 15.
Options options_as_keywords(Words& words) {
  for (Options options;;) {
    if (words.take("export_snapshot")) {
      Words::add(options, "snapshot", "export");
    } else if (words.take("noexport_snapshot")) {
      Words::add(options, "snapshot", "nothing");
    } else if (words.take("use_snapshot")) {
      Words::add(options, "snapshot", "use");
    } else if (words.take("two_phase")) {
      Words::add(options, "two_phase", "true");
    } else {
      return options;
    }
  }
}

CreateSlot parse_create(Words& words) {
  CreateSlot command{.slot = words.identifier(), .temporary = words.take("temporary")};
  if (words.take("physical")) throw physical_replication();
  words.expect("logical");
  command.plugin = words.identifier();
  Options options = words.peek().empty() ? words.options() : options_as_keywords(words);
  if (const auto given = options.extract("snapshot"); given && given.mapped() != "export") {
    if (given.mapped() != "use" && given.mapped() != "nothing") throw bad_value(given.key(), given.mapped());
    command.snapshot = given.mapped() == "use" ? CreateSlot::Snapshot::kUse : CreateSlot::Snapshot::kNothing;
  }
  check_slot_options(options);
  return command;
}

// No transaction is sent before its commit, and there are no prepared transactions. So
// the options about those change nothing.
void apply_option(StartReplication& command, const std::string& name, const std::string& value) {
  if (name == "publication_names") {
    command.publications = sql::split_identifiers(value, ',');
    if (command.publications.empty())
      throw SqlError(sql::sqlstate::kInvalidName, "invalid publication_names syntax");
  } else if (name == "proto_version") {
    if (value.size() != 1 || value < "1" || value > "4")
      throw unsupported(fmt::format("proto_version {}", value));
  } else if (name == "binary") {
    command.binary = flag(name, value);
  } else if (name == "origin") {
    if (sql::lowercase(value) != "any" && sql::lowercase(value) != "none") throw bad_value(name, value);
    command.only_own = sql::lowercase(value) == "none";
  } else if (name == "messages") {
    command.messages = flag(name, value);
  } else if (name == "two_phase" || name == "streaming") {
    if (name != "streaming" || sql::lowercase(value) != "parallel") flag(name, value);
  } else {
    throw SqlError(kInvalidParameterValue, "unrecognized pgoutput option: {}", name);
  }
}

StartReplication parse_start(Words& words) {
  if (!words.take("slot")) throw physical_replication();
  StartReplication command{.slot = words.identifier()};
  if (!words.take("logical")) throw physical_replication();
  const Result<Lsn> from = Lsn::parse(words.word());
  if (!from) throw SqlError(kSyntaxError, "{}", from.error().message);
  command.from = *from;
  const Options options = words.options();
  for (const auto& [name, value] : options) apply_option(command, name, value);
  for (const char* needed : {"proto_version", "publication_names"}) {
    if (!options.contains(needed)) throw SqlError(kInvalidParameterValue, "option \"{}\" missing", needed);
  }
  return command;
}

ReplicationCommand parse(Words& words) {
  if (words.take("identify_system")) return IdentifySystem{};
  if (words.take("create_replication_slot")) return parse_create(words);
  if (words.take("drop_replication_slot")) return DropSlot{words.identifier(), words.take("wait")};
  if (words.take("start_replication")) return parse_start(words);
  if (!words.take("alter_replication_slot")) throw physical_replication();
  AlterSlot command{words.identifier()};
  check_slot_options(words.options());
  return command;
}

}  // namespace

bool is_replication_command(std::string_view text) {
  return std::ranges::count(kCommands, Words(text).peek()) > 0;
}

ReplicationCommand parse_replication_command(std::string_view text) {
  sql::check_utf8(text);
  Words words(text);
  ReplicationCommand command = parse(words);
  words.finish();
  return command;
}

}  // namespace tideline::changes
