// LIKE, and regular expressions where RE2 and PostgreSQL agree on their meaning.
#include <re2/re2.h>
#include <re2/set.h>

#include <algorithm>
#include <vector>

#include "runtime/task.h"
#include "runtime/task_local.h"
#include "sql/expr/functions/regex.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

// Only the latest % is ever retried, so matching needs no recursion and at worst quadratic time.
bool like(const Call& call, bool fold_case) {
  constexpr std::size_t kStepsBetweenChecks = 1 << 20;
  std::string_view text = fold_case ? in_lower_case(call, 0) : call.text(0);
  std::string_view pattern = fold_case ? in_lower_case(call, 1) : call.text(1);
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
    if (!pattern.empty() && pattern[0] == text[0]) {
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

RE2::Options regex_options() {
  RE2::Options options(RE2::Quiet);
  options.set_dot_nl(true);
  return options;
}

// Most statements use one pattern for all rows. It is the thread's, so it is lost at any wait.
struct LastRegex {
  std::string written;
  RegexRules rules;
  bool needs_alphabet = false;
  std::vector<char32_t> alphabet;  // See translate_regex().
  std::shared_ptr<const RE2> compiled;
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

// Its characters outside ASCII that `alphabet` lacks, each once.
std::vector<char32_t> characters_beyond(std::span<const char32_t> alphabet, std::string_view text) {
  constexpr std::size_t kCodePoints = 0x110000;
  std::vector<char32_t> lacking;
  if (is_ascii(text)) return lacking;
  std::vector<bool> seen;
  while (!text.empty()) {
    const char32_t c = take_code_point(text);
    if (c < 0x80 || std::ranges::binary_search(alphabet, c)) continue;
    seen.resize(kCodePoints);
    if (!seen[c]) lacking.push_back(c);
    seen[c] = true;
  }
  return lacking;
}

const RE2& compile_regex(const Call& call, RegexRules rules) {
  constexpr std::size_t kQuickPatternBytes = 128 * kKiB;
  constexpr std::size_t kMostKeptCharacters = 8192;
  const std::string_view pattern = call.text(1);
  const LastRegex& last = last_regex();
  if (!last.compiled || last.written != pattern || last.rules != rules ||
      (last.needs_alphabet && !characters_beyond(last.alphabet, call.text(0)).empty())) {
    // With the characters of earlier rows, a column soon needs no more compiling.
    std::vector<char32_t> alphabet;
    if (last.written == pattern && last.alphabet.size() < kMostKeptCharacters) alphabet = last.alphabet;
    if (rules.casing != Casing::kAscii)
      std::ranges::copy(characters_beyond(alphabet, call.text(0)), std::back_inserter(alphabet));
    std::ranges::sort(alphabet);
    const TranslatedRegex translated = translate_regex(pattern, rules, alphabet);
    if (expanded_size(translated.pattern) > kQuickPatternBytes) step_aside();
    call.environment().check_interrupts();
    LastRegex& next = last_regex();
    next.compiled.reset();
    next.written = pattern;
    next.rules = rules;
    next.needs_alphabet = translated.needs_alphabet;
    next.alphabet = std::move(alphabet);
    RE2::Options options = regex_options();
    options.set_longest_match(rules.longest);
    next.compiled = std::make_shared<RE2>(translated.pattern, options);
  }
  const RE2& compiled = *last_regex().compiled;
  if (!compiled.ok())
    throw SqlError(sqlstate::kInvalidRegularExpression, "invalid regular expression: {}", compiled.error());
  return compiled;
}

struct LongMatch {
  Environment* environment = nullptr;
};

// A plain match falls back on a slow method that nothing can stop. A set keeps to its automaton, which is
// either fast or keeps filling its cache, and then calls a hook.
bool match_stoppably(const Call& call, std::string_view text, const std::string& pattern) {
  [[maybe_unused]] static const bool hooked = [] {
    re2::hooks::SetDFAStateCacheResetHook([](const re2::hooks::DFAStateCacheReset&) {
      if (Environment* environment = task_local<LongMatch>().environment) environment->check_interrupts();
    });
    return true;
  }();
  step_aside();
  RE2::Options options = regex_options();
  options.set_max_mem(2 * options.max_mem());  // So that a large pattern leaves room for states.
  const MemoryCharge charge(call.environment().memory, options.max_mem());
  RE2::Set set(options, RE2::UNANCHORED);
  RE2::Set::ErrorInfo error{RE2::Set::kOutOfMemory};
  const std::unique_ptr<LongMatch, decltype([](LongMatch* over) { *over = {}; })> match(
      &task_local<LongMatch>());
  match->environment = &call.environment();
  const bool found = set.Add(pattern, nullptr) == 0 && set.Compile() && set.Match(text, nullptr, &error);
  if (!found && error.kind != RE2::Set::kNoError)
    throw SqlError(sqlstate::kInvalidRegularExpression, "regular expression is too complex");
  return found;
}

bool matches_regex(const Call& call, bool fold_case) {
  // At worst each byte meets each instruction, in about 10 ns.
  constexpr std::size_t kUncheckedSteps = 1 << 14;
  constexpr std::size_t kUnstoppableSteps = 1 << 21;
  const std::string_view text = call.text(0);
  const RE2& compiled = compile_regex(call, {fold_case, call.expr.casing});
  const std::size_t steps = text.size() * compiled.ProgramSize();
  if (steps > kUnstoppableSteps) return match_stoppably(call, text, std::string(compiled.pattern()));
  const bool found = RE2::PartialMatch(text, compiled);
  if (steps > kUncheckedSteps) call.environment().check_interrupts();
  return found;
}

template <bool (*Matches)(const Call&, bool), bool FoldCase, bool Wanted>
Value test(const Call& call) {
  return Value::boolean(Matches(call, FoldCase) == Wanted);
}

}  // namespace

std::shared_ptr<const RE2> shared_regex(const Call& call, RegexRules rules) {
  (void)compile_regex(call, rules);
  return last_regex().compiled;
}

void add_pattern_operators(FunctionTable& table) {
  for (const TypeId type : {kText, kBpchar, kName}) {
    table.add("~~", {type, kText}, kBool, test<like, false, true>);
    table.add("!~~", {type, kText}, kBool, test<like, false, false>);
    table.add("~~*", {type, kText}, kBool, test<like, true, true>).reading_case();
    table.add("!~~*", {type, kText}, kBool, test<like, true, false>).reading_case();
    table.add("~", {type, kText}, kBool, test<matches_regex, false, true>).reading_case();
    table.add("!~", {type, kText}, kBool, test<matches_regex, false, false>).reading_case();
    table.add("~*", {type, kText}, kBool, test<matches_regex, true, true>).reading_case();
    table.add("!~*", {type, kText}, kBool, test<matches_regex, true, false>).reading_case();
  }
  table.add("~~", {kBytea, kBytea}, kBool, test<like, false, true>);
  table.add("!~~", {kBytea, kBytea}, kBool, test<like, false, false>);
  table.add("like_escape", {kText, kText}, kText, like_escape);
  table.refuse("like_escape", {kBytea, kBytea});
}

}  // namespace tideline::sql
