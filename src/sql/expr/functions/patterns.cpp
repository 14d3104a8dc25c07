// LIKE, and regular expressions where RE2 and PostgreSQL agree on their meaning.
#include <re2/re2.h>
#include <re2/set.h>

#include <algorithm>
#include <array>

#include "runtime/task.h"
#include "runtime/task_local.h"
#include "sql/expr/function.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

// Only the latest % is ever retried, so matching needs no recursion and at worst quadratic time.
bool like(const Call& call, bool fold_case) {
  constexpr std::size_t kStepsBetweenChecks = 1 << 20;
  std::string_view text = call.text(0);
  std::string_view pattern = call.text(1);
  const auto character_size = [binary = call.type_of(0) == kBytea](std::string_view rest) {
    return binary ? 1 : first_characters(rest, 1).size();
  };
  std::optional<std::pair<std::string_view, std::string_view>> retry;
  for (std::size_t steps = 1; !text.empty(); ++steps) {
    if (steps % kStepsBetweenChecks == 0) call.environment().check_interrupts();
    if (pattern.starts_with('%')) {
      pattern.remove_prefix(1);
      if (pattern.empty()) return true;
      retry = {text, pattern};
      continue;
    }
    if (pattern.starts_with('_')) {
      pattern.remove_prefix(1);
      text.remove_prefix(character_size(text));
      continue;
    }
    if (pattern == "\\")
      throw SqlError(sqlstate::kInvalidEscapeSequence, "LIKE pattern must not end with escape character");
    if (pattern.starts_with('\\')) pattern.remove_prefix(1);
    if (!pattern.empty() && (fold_case ? to_lower(pattern[0]) == to_lower(text[0]) : pattern[0] == text[0])) {
      pattern.remove_prefix(1);
      text.remove_prefix(1);
    } else if (retry) {
      retry->first.remove_prefix(character_size(retry->first));
      std::tie(text, pattern) = *retry;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('%') == std::string_view::npos;
}

// Rewrites a pattern with its own ESCAPE character into one that uses the backslash.
Value like_escape(const Call& call) {
  const std::string_view escape = call.text(1);
  if (count_characters(escape) > 1) {
    throw SqlError(sqlstate::kInvalidEscapeSequence, "invalid escape string")
        .with_hint("Escape string must be empty or one character.");
  }
  if (escape == "\\") return call[0];
  std::string result;
  bool escaped = false;
  for (std::string_view rest = call.text(0); !rest.empty();) {
    const std::string_view character = first_characters(rest, 1);
    rest.remove_prefix(character.size());
    const bool escapes = character == escape && !escaped;
    if (escapes || (character == "\\" && !escaped)) result += '\\';
    if (!escapes) result += character;
    escaped = escapes;
  }
  return call.keep(result);
}

void refuse_dialect(std::string_view pattern, bool fold_case) {
  for (std::size_t at = 0; at < pattern.size(); ++at) {
    const std::string_view rest = pattern.substr(at);
    const bool escape = rest.size() > 1 && rest[0] == '\\';
    if ((escape && (is_letter(rest[1]) || is_digit(rest[1])) &&
         !std::string_view("dDwWsSnrt").contains(rest[1])) ||
        (rest.starts_with("(?") && !rest.starts_with("(?:")) || rest.starts_with("***") ||
        rest.starts_with("[.") || rest.starts_with("[=") || rest.starts_with("[:<") ||
        rest.starts_with("[:>") || (fold_case && (rest[0] & 0x80) != 0)) {
      throw unsupported(fmt::format("\"{}\" in a regular expression", first_characters(rest, 3)));
    }
    if (escape) ++at;
  }
}

// RE2's \s lacks the vertical tab, but its [:space:] has it.
std::string with_all_spaces(std::string_view pattern) {
  std::string out;
  std::optional<std::size_t> first_in_brackets;  // There, a ] is a member.
  for (std::size_t at = 0; at < pattern.size();) {
    const std::string_view rest = pattern.substr(at);
    std::size_t length = rest[0] == '\\' ? 2 : 1;
    if (first_in_brackets && rest.starts_with("[:") && rest.contains(":]")) {
      length = rest.find(":]") + 2;
    } else if (!first_in_brackets && rest[0] == '[') {
      first_in_brackets = at + (rest.starts_with("[^") ? 2 : 1);
    } else if (rest[0] == ']' && first_in_brackets != at) {
      first_in_brackets.reset();
    }
    const std::string_view token = rest.substr(0, length);
    if (token == "\\s" || token == "\\S") {
      const std::string_view members = token == "\\s" ? "[:space:]" : "[:^space:]";
      out += first_in_brackets ? std::string(members) : fmt::format("[{}]", members);
    } else {
      out += token;
    }
    at += length;
  }
  return out;
}

// RE2 folds the Kelvin sign and the long s to ASCII letters. A pattern that ignores case is all ASCII, so it
// cannot tell them from their neighbours.
std::string_view without_ascii_twins(const Call& call) {
  constexpr std::array<std::string_view, 2> kTwins{"\u212A", "\u017F"};
  const std::string_view text = call.text(0);
  if (std::ranges::none_of(kTwins, [&](std::string_view twin) { return text.contains(twin); })) return text;
  char* copy = call.allocate(text.size());
  std::ranges::copy(text, copy);
  for (const std::string_view twin : kTwins) {
    for (std::size_t at = text.find(twin); at != std::string_view::npos; at = text.find(twin, at + 1))
      --copy[at + twin.size() - 1];
  }
  return {copy, text.size()};
}

RE2::Options regex_options(bool fold_case) {
  RE2::Options options(RE2::Quiet);
  options.set_dot_nl(true);
  options.set_case_sensitive(!fold_case);
  return options;
}

// Most statements use one pattern for all rows. It is the thread's, so it is lost at any wait.
struct LastRegex {
  std::string written;
  std::optional<RE2> compiled;
};
[[gnu::noinline]] LastRegex& last_regex() {
  thread_local LastRegex last;
  return last;
}

// About how long it is with its counted repetitions written out.
std::size_t expanded_size(std::string_view pattern) {
  constexpr std::size_t kMostRepeats = 1000;  // RE2's limit, also for nested ones.
  std::size_t repeats = 1;
  std::size_t number = 0;
  for (const char c : pattern) {
    if ((c == '}' || c == ',') && number > 0) repeats = std::min(repeats * number, kMostRepeats);
    number = is_digit(c) ? std::min(10 * number + (c - '0'), kMostRepeats) : 0;
  }
  return pattern.size() * repeats;
}

const RE2& compile_regex(const Call& call, bool fold_case) {
  constexpr std::size_t kQuickPatternBytes = 128 * kKiB;
  const std::string_view pattern = call.text(1);
  const LastRegex& last = last_regex();
  if (!last.compiled || last.written != pattern || last.compiled->options().case_sensitive() == fold_case) {
    refuse_dialect(pattern, fold_case);
    if (expanded_size(pattern) > kQuickPatternBytes) step_aside();
    call.environment().check_interrupts();
    last_regex().compiled.reset();
    last_regex().written = pattern;
    last_regex().compiled.emplace(with_all_spaces(pattern), regex_options(fold_case));
  }
  const RE2& compiled = *last_regex().compiled;  // NOLINT(bugprone-unchecked-optional-access)
  if (!compiled.ok())
    throw SqlError(sqlstate::kInvalidRegularExpression, "invalid regular expression: {}", compiled.error());
  return compiled;
}

struct LongMatch {
  Environment* environment = nullptr;
};

// A plain match falls back on a slow method that nothing can stop. A set keeps to its automaton, which is
// either fast or keeps filling its cache, and then calls a hook.
bool match_stoppably(const Call& call, std::string_view text, bool fold_case) {
  [[maybe_unused]] static const bool hooked = [] {
    re2::hooks::SetDFAStateCacheResetHook([](const re2::hooks::DFAStateCacheReset&) {
      if (Environment* environment = task_local<LongMatch>().environment) environment->check_interrupts();
    });
    return true;
  }();
  step_aside();
  RE2::Options options = regex_options(fold_case);
  options.set_max_mem(2 * options.max_mem());  // So that a large pattern leaves room for states.
  const MemoryCharge charge(call.environment().memory, options.max_mem());
  RE2::Set set(options, RE2::UNANCHORED);
  RE2::Set::ErrorInfo error{RE2::Set::kOutOfMemory};
  const std::unique_ptr<LongMatch, decltype([](LongMatch* over) { *over = {}; })> match(
      &task_local<LongMatch>());
  match->environment = &call.environment();
  const bool found = set.Add(with_all_spaces(call.text(1)), nullptr) == 0 && set.Compile() &&
                     set.Match(text, nullptr, &error);
  if (!found && error.kind != RE2::Set::kNoError)
    throw SqlError(sqlstate::kInvalidRegularExpression, "regular expression is too complex");
  return found;
}

bool matches_regex(const Call& call, bool fold_case) {
  // At worst each byte meets each instruction, in about 10 ns.
  constexpr std::size_t kUncheckedSteps = 1 << 14;
  constexpr std::size_t kUnstoppableSteps = 1 << 21;
  const std::string_view text = fold_case ? without_ascii_twins(call) : call.text(0);
  const RE2& compiled = compile_regex(call, fold_case);
  const std::size_t steps = text.size() * compiled.ProgramSize();
  if (steps > kUnstoppableSteps) return match_stoppably(call, text, fold_case);
  const bool found = RE2::PartialMatch(text, compiled);
  if (steps > kUncheckedSteps) call.environment().check_interrupts();
  return found;
}

template <bool (*Matches)(const Call&, bool), bool FoldCase, bool Wanted>
Value test(const Call& call) {
  return Value::boolean(Matches(call, FoldCase) == Wanted);
}

}  // namespace

void add_pattern_operators(FunctionTable& table) {
  for (const TypeId type : {kText, kBpchar, kName}) {
    table.add("~~", {type, kText}, kBool, test<like, false, true>);
    table.add("!~~", {type, kText}, kBool, test<like, false, false>);
    table.add("~~*", {type, kText}, kBool, test<like, true, true>);
    table.add("!~~*", {type, kText}, kBool, test<like, true, false>);
    table.add("~", {type, kText}, kBool, test<matches_regex, false, true>);
    table.add("!~", {type, kText}, kBool, test<matches_regex, false, false>);
    table.add("~*", {type, kText}, kBool, test<matches_regex, true, true>);
    table.add("!~*", {type, kText}, kBool, test<matches_regex, true, false>);
  }
  table.add("~~", {kBytea, kBytea}, kBool, test<like, false, true>);
  table.add("!~~", {kBytea, kBytea}, kBool, test<like, false, false>);
  table.add("like_escape", {kText, kText}, kText, like_escape);
  table.refuse("like_escape", {kBytea, kBytea});
}

}  // namespace tideline::sql
