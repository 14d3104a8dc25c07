#include "sql/settings.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <map>
#include <ranges>

#include "sql/error.h"
#include "sql/moment.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr SqlState kCannotChangeParameter = "55P02";
constexpr std::size_t kMaxSettings = 1000;

SqlError invalid_value(std::string_view setting, std::string_view text) {
  return {sqlstate::kInvalidParameterValue, "invalid value for parameter \"{}\": \"{}\"", setting, text};
}

std::vector<std::string> split_list(std::string_view text) {
  std::vector<std::string> items;
  for (const auto item : std::views::split(text, ','))
    items.emplace_back(trim_spaces({item.begin(), item.end()}));
  return items;
}

struct TimeUnit {
  std::string_view name;
  double milliseconds;
};
constexpr auto kTimeUnits = std::to_array<TimeUnit>(
    {{"d", 86'400'000}, {"h", 3'600'000}, {"min", 60'000}, {"s", 1000}, {"ms", 1}, {"", 1}, {"us", 0.001}});

struct Definition;
// Gives the value as SHOW does, or throws.
using Normalizer = std::string (*)(const Definition&, std::string_view);

struct Definition {
  std::string_view name;
  std::string_view initial;
  Normalizer normalize;  // Null: it cannot be changed.
  bool reported = false;
  std::string_view choices = {};
};

std::string any_text(const Definition& /*setting*/, std::string_view text) { return std::string(text); }

std::string short_text(const Definition& /*setting*/, std::string_view text) {
  std::string clean(text.substr(0, kMaxNameBytes));
  std::ranges::replace_if(clean, [](char c) { return c < ' ' || c > '~'; }, '?');
  return clean;
}

std::string flag(const Definition& setting, std::string_view text) {
  return parse_flag(setting.name, text) ? "on" : "off";
}

std::string duration(const Definition& setting, std::string_view text) {
  const std::int64_t milliseconds = parse_milliseconds(setting.name, text);
  if (milliseconds == 0) return "0";
  const auto* unit = std::ranges::find_if(kTimeUnits, [&](const TimeUnit& candidate) {
    return milliseconds % static_cast<std::int64_t>(candidate.milliseconds) == 0;
  });
  return fmt::format("{}{}", milliseconds / static_cast<std::int64_t>(unit->milliseconds), unit->name);
}

std::string choice(const Definition& setting, std::string_view text) {
  const std::vector<std::string> choices = split_list(setting.choices);
  const auto found = std::ranges::find(choices, lowercase(text));
  if (found == choices.end()) throw invalid_value(setting.name, text);
  return *found;
}

// Accepts only spellings of the one behaviour that Tideline has.
std::string fixed(const Definition& setting, std::string_view text) {
  const std::vector<std::string> spellings = split_list(setting.choices);
  for (const std::string& item : split_list(lowercase(text))) {
    if (item != lowercase(setting.initial) && std::ranges::find(spellings, item) == spellings.end()) {
      throw unsupported(fmt::format("{} = '{}'", setting.name, text));
    }
  }
  return std::string(setting.initial);
}

// SQL_ASCII asks for no conversion, which is what UTF8 gets too.
std::string encoding(const Definition& setting, std::string_view text) {
  return lowercase(text) == "sql_ascii" ? "SQL_ASCII" : fixed(setting, text);
}

// Empty if it names no order, which then stays as it is.
std::string date_style(const Definition& setting, std::string_view text) {
  std::string style;
  for (const std::string& word : split_list(lowercase(text))) {
    if (word == "iso") continue;
    if (word == "sql" || word == "german" || word.starts_with("postgres"))
      throw unsupported(fmt::format("{} = '{}'", setting.name, text));
    std::string_view order;
    if (word == "mdy" || word == "us" || word == "default" || word.starts_with("noneuro")) order = "ISO, MDY";
    if (word == "dmy" || word.starts_with("euro")) order = "ISO, DMY";
    if (word == "ymd") order = "ISO, YMD";
    if (word == "iso mdy") order = "ISO, MDY";
    if (order.empty() || (!style.empty() && style != order)) throw invalid_value(setting.name, text);
    style = order;
  }
  return style;
}

std::string interval_style(const Definition& setting, std::string_view text) {
  std::string style = choice(setting, text);
  if (style == "postgres" || style == "iso_8601") return style;
  throw unsupported(fmt::format("{} = '{}'", setting.name, text));
}

std::string identifiers(const Definition& setting, std::string_view text) try {
  (void)split_identifiers(text, ',');
  return std::string(text);
} catch (const SqlError&) {
  throw invalid_value(setting.name, text);
}

std::string zone(const Definition& /*setting*/, std::string_view text) {
  return std::string(TimeZone::from_setting(text).name());
}

std::string float_digits(const Definition& setting, std::string_view text) {
  int digits = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), digits);
  if (error != std::errc() || end != text.end() || digits < -15 || digits > 3)
    throw invalid_value(setting.name, text);
  return std::to_string(digits);
}

std::string isolation(const Definition& /*setting*/, std::string_view text) {
  return std::string(name_of(parse_isolation(text)));
}

std::string moment(const Definition& /*setting*/, std::string_view text) {
  (void)parse_moment(text);
  return std::string(text);
}

constexpr std::string_view kTrue = "true,yes,1";
constexpr auto kDefinitions = std::to_array<Definition>({
    {"application_name", "", short_text, true},
    {"bytea_output", "hex", fixed},
    {"check_function_bodies", "on", flag},
    {"client_encoding", "UTF8", encoding, true, "utf-8,unicode,'utf-8','utf8'"},
    {"client_min_messages", "notice", choice, false,
     "debug5,debug4,debug3,debug2,debug1,log,notice,warning,error"},
    {"data_directory_mode", "0700", nullptr},
    {"DateStyle", "ISO, MDY", date_style, true},
    {"default_table_access_method", "heap", fixed},
    {"default_tablespace", "", fixed},
    {"default_transaction_deferrable", "off", flag},
    {"default_transaction_isolation", "read committed", isolation},
    {"default_transaction_read_only", "off", flag, true},
    {"default_with_oids", "off", fixed, false, "false,no,0"},
    {"escape_string_warning", "on", flag},
    {"enable_seqscan", "on", flag},
    {"extra_float_digits", "1", float_digits},
    {"idle_in_transaction_session_timeout", "0", duration},
    {"idle_session_timeout", "0", duration},
    {"in_hot_standby", "off", nullptr, true},
    {"integer_datetimes", "on", nullptr, true},
    {"IntervalStyle", "postgres", interval_style, true, "postgres,postgres_verbose,sql_standard,iso_8601"},
    {"is_superuser", "off", nullptr, true},
    {"jit", "off", flag},
    {"lock_timeout", "0", duration},
    {"max_identifier_length", "63", nullptr},
    {"max_index_keys", "32", nullptr},
    {"max_replication_slots", "100", nullptr},
    {"password_encryption", "scram-sha-256", fixed},
    {"role", "none", any_text},
    {"row_security", "on", flag},
    {"scram_iterations", "4096", fixed, true},
    {"search_path", "\"$user\", public", identifiers, true},
    {"server_encoding", "UTF8", nullptr, true},
    {"server_version", "18.0 (Tideline)", nullptr, true},
    {"server_version_num", "180000", nullptr},
    {"session_authorization", "", nullptr, true},
    {"pg_stat_statements.track", "top", choice, false, "top,all,none"},
    {"plpgsql.variable_conflict", "error", choice, false, "error, use_variable, use_column"},
    {"session_replication_role", "origin", fixed},
    {"standard_conforming_strings", "on", fixed, true, kTrue},
    {"statement_timeout", "0", duration},
    {"synchronize_seqscans", "on", flag},
    {"synchronous_commit", "on", fixed, false, kTrue},
    {"tideline.as_of", "", moment},
    {"tideline.confirm", "statement", choice, false, "statement,commit"},
    {"TimeZone", "UTC", zone, true},
    {"transaction_timeout", "0", duration},
    {"wal_level", "logical", nullptr},
    {"wal_sender_timeout", "1min", duration},
    {"xmloption", "content", choice, false, "content,document"},
});

bool same_name(std::string_view left, std::string_view right) {
  return std::ranges::equal(left, right, {}, to_lower, to_lower);
}

// Plain identifiers, with dots between them.
bool is_custom_name(std::string_view name) {
  bool at_start = true;
  for (const char c : name) {
    const bool starts_name = is_letter(c) || c == '_' || static_cast<unsigned char>(c) > 0x7F;
    if (!starts_name && (at_start || !(is_digit(c) || c == '$' || c == '.'))) return false;
    at_start = c == '.';
  }
  return !at_start;
}

// With the vector's spare room.
constexpr std::size_t kBytesOfUndoEntry = 192;

bool has_setting(const auto& undo_entries, std::size_t index) {
  return std::ranges::any_of(undo_entries, [index](const auto& entry) { return entry.first == index; });
}

}  // namespace

SqlError unknown_setting(std::string_view name) {
  // The families of PostgreSQL's parameters that applications are likely to ask for.
  for (const std::string_view start : {"array_nulls",
                                       "autovacuum",
                                       "backslash_quote",
                                       "commit_",
                                       "constraint_exclusion",
                                       "cpu_",
                                       "cursor_tuple_fraction",
                                       "deadlock_timeout",
                                       "debug_",
                                       "default_statistics_target",
                                       "default_text_search_config",
                                       "default_toast_compression",
                                       "effective_",
                                       "enable_",
                                       "from_collapse_limit",
                                       "geqo",
                                       "hash_mem_multiplier",
                                       "jit_",
                                       "join_collapse_limit",
                                       "lc_",
                                       "log_",
                                       "maintenance_",
                                       "max_",
                                       "min_parallel_",
                                       "parallel_",
                                       "plan_cache_mode",
                                       "quote_all_identifiers",
                                       "random_page_cost",
                                       "seq_page_cost",
                                       "shared_buffers",
                                       "tcp_",
                                       "temp_",
                                       "track_",
                                       "transform_null_equals",
                                       "vacuum_",
                                       "wal_",
                                       "work_mem"}) {
    if (lowercase(name).starts_with(start) && !name.contains('.'))
      return unsupported(fmt::format("parameter \"{}\"", name));
  }
  return {sqlstate::kUndefinedObject, "unrecognized configuration parameter \"{}\"", name};
}

IsolationLevel parse_isolation(std::string_view text) {
  for (const auto level : {IsolationLevel::kReadUncommitted, IsolationLevel::kReadCommitted,
                           IsolationLevel::kRepeatableRead, IsolationLevel::kSerializable}) {
    if (same_name(text, name_of(level))) return level;
  }
  throw invalid_value("transaction_isolation", text);
}

std::string_view name_of(IsolationLevel level) {
  if (level == IsolationLevel::kSerializable) return "serializable";
  if (level == IsolationLevel::kRepeatableRead) return "repeatable read";
  return level == IsolationLevel::kReadCommitted ? "read committed" : "read uncommitted";
}

std::int64_t parse_milliseconds(std::string_view setting, std::string_view text) {
  const std::string_view trimmed = trim_spaces(text);
  double number = 0;
  const auto [end, error] = std::from_chars(trimmed.begin(), trimmed.end(), number);
  const auto* unit = std::ranges::find(kTimeUnits, trim_spaces({end, trimmed.end()}), &TimeUnit::name);
  if (error != std::errc() || unit == kTimeUnits.end()) throw invalid_value(setting, text);
  const double milliseconds = std::nearbyint(number * unit->milliseconds);
  if (!(milliseconds >= 0 && milliseconds <= INT32_MAX)) throw invalid_value(setting, text);
  return static_cast<std::int64_t>(milliseconds);
}

bool parse_flag(std::string_view setting, std::string_view text) {
  const std::string word = lowercase(text);
  const auto starts = [&](std::string_view whole) { return !word.empty() && whole.starts_with(word); };
  if (word == "on" || word == "1" || starts("true") || starts("yes")) return true;
  if (word == "off" || word == "0" || starts("false") || starts("no")) return false;
  throw SqlError(sqlstate::kInvalidParameterValue, "parameter \"{}\" requires a Boolean value", setting);
}

Settings::Settings(FormatContext& format, MemoryAccount* account) : format_(format), memory_(account) {
  entries_.reserve(kDefinitions.size());
  for (const Definition& setting : kDefinitions) {
    const Choice initial{std::string(setting.initial)};
    entries_.push_back({std::string(setting.name), {initial, initial}, initial, {}});
  }
}

std::optional<std::size_t> Settings::find(std::string_view name) const {
  const auto found =
      std::ranges::find_if(entries_, [&](const Entry& entry) { return same_name(entry.name, name); });
  if (found == entries_.end()) return std::nullopt;
  return found - entries_.begin();
}

const std::string& Settings::value_of(std::string_view name) const {
  return std::ranges::find(entries_, name, &Entry::name)->values.current.text;
}

void Settings::set(std::string_view name, std::optional<std::string_view> value, bool local) {
  const std::size_t index = find(name).value_or(entries_.size());
  if (index == entries_.size()) {
    // A slip in tideline.as_of must not show the present.
    if (!name.contains('.') || lowercase(name).starts_with("tideline.")) throw unknown_setting(name);
    if (!is_custom_name(name))
      throw SqlError(sqlstate::kInvalidName, "invalid configuration parameter name \"{}\"", name);
    if (index == kMaxSettings)
      throw SqlError(sqlstate::kLimitExceeded, "a session may have {} settings", index);
    memory_.add(name.size());
    entries_.push_back({lowercase(name), {}, {}, {}});
    ++version_;  // No rollback takes the name back.
  }
  const Definition custom{name, "", any_text};
  const Definition& setting = index < kDefinitions.size() ? kDefinitions[index] : custom;
  if (setting.normalize == nullptr) {
    throw SqlError(kCannotChangeParameter, "parameter \"{}\" cannot be changed", setting.name);
  }
  Choice choice = value ? Choice{setting.normalize(setting, *value), true} : entries_[index].initial;
  if (setting.normalize == date_style && choice.text.empty()) choice = entries_[index].values.current;
  if (setting.name == "role" && choose_role) {
    const ChosenRole chosen = choose_role(value.value_or("none"));
    if (value) choice.role = chosen;
  }
  assign(index, std::move(choice), local);
  derive_effects();
}

void Settings::assign(std::size_t index, Choice value, bool local) {
  Values& values = entries_[index].values;
  Values after{{}, local ? values.after_commit : value, values.plain_sets + (local ? 0 : 1)};
  after.current = std::move(value);
  if (has_setting(std::span(undo_).subspan(newest_mark_), index)) {
    memory_.resize(memory_.bytes() - std::min(memory_.bytes(), values.bytes()) + after.bytes());
  } else {
    memory_.add(kBytesOfUndoEntry + after.bytes());
    undo_.emplace_back(index, values);
  }
  std::swap(values, after);  // An assignment would keep the room of a long value.
}

void Settings::discard(Values& values) noexcept {
  const Values gone = std::exchange(values, {});
  memory_.force(memory_.bytes() - std::min(memory_.bytes(), kBytesOfUndoEntry + gone.bytes()));
}

void Settings::release(const Mark& mark) noexcept {
  newest_mark_ = std::min(mark.outer, undo_.size());  // The transaction may have ended.
  if (!changed_since(mark)) return;
  std::size_t kept = mark.at;
  for (auto& entry : std::span(undo_).subspan(mark.at)) {
    if (has_setting(std::span(undo_).first(kept).subspan(newest_mark_), entry.first)) {
      discard(entry.second);
    } else {
      std::swap(undo_[kept++], entry);
    }
  }
  while (undo_.size() > kept) undo_.pop_back();
}

void Settings::reset_all() {
  for (std::size_t i = 0; i < entries_.size(); ++i) {
    if (entries_[i].name != "role") assign(i, entries_[i].initial, false);
  }
  derive_effects();
}

void Settings::force(std::string_view name, std::string_view value) {
  const std::size_t index = find(name).value_or(entries_.size());
  Entry& entry = entries_.at(index);
  entry.initial = entry.values.current = entry.values.after_commit = {std::string(value)};
  for (auto& [undone, values] : undo_) {
    if (undone == index) values = entry.values;
  }
  changed_ = true;
}

void Settings::keep_as_defaults() {
  for (Entry& entry : entries_) {
    if (entry.name != "is_superuser") entry.initial = entry.values.current;  // That stays the login's.
  }
  undo_.clear();
  newest_mark_ = 0;
}

void Settings::save(After after, Bytes& out) const {
  Encoder encoder(out);
  for (std::size_t i = 0; i < entries_.size(); ++i) {
    const Entry& entry = entries_[i];
    const auto undone = std::ranges::find(undo_, i, &decltype(undo_)::value_type::first);
    const bool is_undone = after == After::kRollback && undone != undo_.end();
    const Choice& lasting = (is_undone ? undone->second : entry.values).after_commit;
    if (i < kDefinitions.size() && !entry.initial.is_given && !lasting.is_given) continue;
    encoder.put_sized(entry.name);
    for (const Choice* choice : {&entry.initial, &lasting})
      encoder.put<std::uint8_t>(choice->is_given ? 1 : 0).put_sized(choice->is_given ? choice->text : "");
  }
}

void Settings::restore(ByteView saved) {
  for (const bool defaults : {true, false}) {
    for (Decoder in(saved); !in.rest().empty();) {
      const auto text = [&in] {
        const std::string_view found = in.get_sized();
        check_utf8(found);
        return found;
      };
      const auto choice = [&] {
        const bool is_given = in.get<std::uint8_t>() != 0;
        const std::string_view value = text();
        return is_given ? std::optional(value) : std::nullopt;
      };
      const std::string_view name = text();
      const std::optional<std::string_view> initial = choice();
      const std::optional<std::string_view> lasting = choice();
      set(name, defaults ? initial : lasting, false);
    }
    defaults ? keep_as_defaults() : commit();
  }
  // The last report may have been lost with the old primary.
  for (Entry& entry : entries_) entry.reported.reset();
}

std::optional<Settings::Shown> Settings::show(std::string_view name) const {
  const auto index = find(name);
  if (!index) return std::nullopt;
  return Shown{entries_[*index].name, entries_[*index].values.current.text};
}

std::vector<Settings::Shown> Settings::show_all() const {
  std::vector<Shown> all;
  for (const Entry& entry : std::span(entries_).first(kDefinitions.size())) {
    all.push_back({entry.name, entry.values.current.text});
  }
  return all;
}

void Settings::undo(std::size_t mark) {
  for (; undo_.size() > mark; undo_.pop_back()) {
    auto& [index, before] = undo_.back();
    discard(entries_[index].values);
    entries_[index].values = std::move(before);
  }
  if (undo_.empty()) forget_undone_memory();
  derive_effects();
}

void Settings::roll_back_all_but_custom(const Mark& mark) {
  std::map<std::size_t, Choice> kept;
  for (const auto& [index, before] : std::span(undo_).subspan(mark.at)) {
    if (index >= kDefinitions.size()) kept.try_emplace(index, entries_[index].values.current);
  }
  roll_back_to(mark);
  for (auto& [index, value] : kept) {
    Values& values = entries_[index].values;
    if (std::ranges::count(undo_, index, &decltype(undo_)::value_type::first) == 0)
      undo_.emplace_back(index, values);
    values.current = std::move(value);
  }
  forget_undone_memory();
}

void Settings::end_override(const Mark& first, const Mark& last) {
  if (!changed_since(last)) return roll_back_to(first);
  for (std::size_t at = last.at; at-- > first.at;) {
    const auto [index, before] = undo_[at];
    if (entries_[index].values.plain_sets == before.plain_sets) assign(index, before.current, true);
  }
  derive_effects();
}

void Settings::end_local_values() {
  ++version_;
  for (Entry& entry : entries_) entry.values.current = entry.values.after_commit;
  undo_.clear();
  newest_mark_ = 0;
  forget_undone_memory();
  derive_effects();
}

void Settings::forget_undone_memory() {
  undo_.shrink_to_fit();
  std::size_t bytes = 0;
  for (Entry& entry : entries_) {
    entry.values.current.text.shrink_to_fit();
    entry.values.after_commit.text.shrink_to_fit();
    bytes += entry.name.size() + 2 * entry.values.current.text.size();
  }
  memory_.force(bytes);
}

void Settings::act_as_replica() {
  effects_.is_replica = true;
  force("session_replication_role", "replica");
  keep_as_defaults();
  derive_effects();
}

void Settings::derive_effects() {
  const auto timeout = [&](std::string_view name) {
    return std::chrono::milliseconds(parse_milliseconds(name, value_of(name)));
  };
  effects_.statement_timeout = timeout("statement_timeout");
  effects_.lock_timeout = timeout("lock_timeout");
  effects_.transaction_timeout = timeout("transaction_timeout");
  effects_.idle_in_transaction_timeout = timeout("idle_in_transaction_session_timeout");
  effects_.idle_session_timeout = timeout("idle_session_timeout");
  effects_.default_isolation = parse_isolation(value_of("default_transaction_isolation"));
  effects_.default_read_only = value_of("default_transaction_read_only") == "on";
  effects_.as_of = value_of("tideline.as_of");
  effects_.row_security = value_of("row_security") == "on";
  const ChosenRole role = std::ranges::find(entries_, "role", &Entry::name)->values.current.role;
  effects_.role = role.oid;
  Entry& superuser = *std::ranges::find(entries_, "is_superuser", &Entry::name);
  superuser.values.current.text = role.oid == 0 ? superuser.initial.text : (role.superuser ? "on" : "off");
  effects_.confirms_at_commit = value_of("tideline.confirm") == "commit";
  effects_.wants_warnings = value_of("client_min_messages") != "error";
  effects_.wants_notices = effects_.wants_warnings && value_of("client_min_messages") != "warning";
  const std::string& conflict = value_of("plpgsql.variable_conflict");
  effects_.prefers_variables = conflict == "error" ? std::nullopt : std::optional(conflict == "use_variable");
  format_.extra_float_digits = std::stoi(value_of("extra_float_digits"));
  format_.iso_intervals = value_of("IntervalStyle") == "iso_8601";
  changed_ = true;

  const auto& [dates, is_given, no_role] =
      std::ranges::find(entries_, "DateStyle", &Entry::name)->values.current;
  format_.date_order_is_chosen = is_given;
  effects_.counts_nested_statements = value_of("pg_stat_statements.track") == "all";
  effects_.avoids_whole_tables = value_of("enable_seqscan") == "off";
  const std::string binding =
      std::to_string(private_mark_) + ' ' +
      fmt::format("{:d}{:d}{} {:d} {:d} {} {} {}\n{}", effects_.is_replica, effects_.row_security,
                  value_of("enable_seqscan"), format_.date_order_is_chosen, format_.iso_intervals,
                  format_.extra_float_digits, dates, value_of("TimeZone"), value_of("search_path"));
  if (binding == std::exchange(effects_.binding, binding)) return;
  format_.first_in_date = static_cast<DateField>(dates[dates.size() - 3]);
  format_.time_zone = TimeZone::from_setting(value_of("TimeZone"));
  effects_.search_path = split_identifiers(value_of("search_path"), ',');
}

void Settings::send_changes(Client& client) {
  for (std::size_t i = 0; i < kDefinitions.size(); ++i) {
    Entry& entry = entries_[i];
    if (!kDefinitions[i].reported || entry.reported == entry.values.current.text) continue;
    entry.reported = entry.values.current.text;
    client.parameter_status(entry.name, entry.values.current.text);
  }
}

}  // namespace tideline::sql
