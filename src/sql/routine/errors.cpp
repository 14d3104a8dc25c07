// Raising errors and notices, and catching errors.
#include "sql/routine/activation.h"
#include "sql/types/text.h"

namespace tideline::sql::routine {
namespace {

constexpr SqlState kRaised = "P0001";
constexpr SqlState kAssertFailure = "P0004";

bool may_be_caught(const SqlError& error, bool in_index) {
  if (error.is_refusal() || (in_index && !error.follows_from_row())) return false;
  const SqlState state = error.state;
  if (error.origin == SqlError::Origin::kRaised) return state != sqlstate::kQueryCanceled;
  // A cancel or a shutdown must end the statement, and nobody should build on a damaged disk.
  return !state.starts_with("57") && state != sqlstate::kIoError && state != sqlstate::kDataCorrupted;
}

bool covers(std::string_view condition, SqlState state) {
  if (condition.empty()) return state != kAssertFailure;
  return condition == state || (condition.ends_with("000") && state.starts_with(condition.substr(0, 2)));
}

bool client_wants(Runtime& runtime, Level level) {
  const Settings::Effects& effects = runtime.settings.effects();
  if (level == Level::kInfo) return true;
  if (level > Level::kInfo) return level == Level::kWarning ? effects.wants_warnings : effects.wants_notices;
  const std::string least = runtime.setting("client_min_messages").value_or("");
  return least.starts_with("debug") || (least == "log" && level == Level::kLog);
}

std::size_t size_of(const SqlError& error) {
  return error.message.size() + error.detail.size() + error.hint.size() + error.context.size() +
         error.table.size() + error.column.size() + error.constraint.size();
}

}  // namespace

void Activation::add_context(SqlError& error) const {
  constexpr std::size_t kLongestContext = 4 * kKiB;
  if (error.context.size() < kLongestContext)
    error.context += fmt::format("{}{} {}", error.context.empty() ? "" : "\n", program_.title, line_);
}

Activation::Flow Activation::run_with_handlers(const Block& block) {
  const auto handler_of = [&](const SqlError& error) {
    return std::ranges::find_if(block.handlers, [&](const Handler& handler) {
      return std::ranges::any_of(handler.states,
                                 [&](const std::string& state) { return covers(state, error.state); });
    });
  };
  Flow flow = Flow::kOn;
  std::optional<SqlError> error = runtime_.runner->attempt(
      [&] {
        const Override inside(may_commit_, false);
        flow = run(block.body);
      },
      [&](const SqlError& thrown) {
        return may_be_caught(thrown, runtime_.frame().is_for_index) &&
               handler_of(thrown) != block.handlers.end();
      });
  if (!error) return flow;

  must_catch_up_ = true;
  const MemoryCharge kept(runtime_.memory, size_of(*error));
  store(block.sqlstate, Value::bytes(error->state));
  store(block.sqlstate + 1, Value::bytes(error->message));
  add_context(*error);
  const Override<const SqlError*> handling(handled_, &*error);
  return run(handler_of(*error)->body);
}

SqlError Activation::error_of(const Raise& step) {
  SqlError error(kRaised, "");
  error.origin = SqlError::Origin::kRaised;
  std::string state = step.state;
  std::string condition = step.condition;
  std::vector<ErrorPart> given;
  if (!state.empty()) given.push_back(nullptr);
  if (!step.message.empty()) given.push_back(&SqlError::message);
  for (std::size_t i = 0; i < step.message.size(); ++i) {
    error.message += step.message[i];
    if (i == step.arguments.size()) break;
    const FieldValue argument = evaluate(*step.arguments[i]);
    error.message += argument.value.is_null() ? "<NULL>" : to_text(argument.type, argument.value, runtime_);
    check_value_size(error.message.size());
  }
  for (const auto& [part, expression] : step.options) {
    const FieldValue option = evaluate(*expression);
    if (option.value.is_null())
      throw SqlError(sqlstate::kNullValueNotAllowed, "RAISE statement option cannot be null");
    if (std::ranges::count(given, part) > 0)
      throw SqlError(sqlstate::kSyntaxError, "RAISE option already specified");
    given.push_back(part);
    (part != nullptr ? error.*part : condition) = to_text(option.type, option.value, runtime_);
    if (part == nullptr) state = is_sqlstate(condition) ? condition : state_of_condition(condition);
  }
  if (state.empty() || state == "00000")
    state = step.level == Level::kException ? kRaised
                                            : SqlState(step.level == Level::kWarning ? "01000" : "00000");
  if (std::ranges::count(given, &SqlError::message) == 0)
    error.message = condition.empty() ? state : condition;
  error.set_own_state(std::move(state));
  return error;
}

Activation::Flow Activation::perform(const Raise& step) {
  if (step.again && handled_ != nullptr) throw SqlError(*handled_);
  if (step.again)
    throw SqlError("0Z002", "RAISE without parameters cannot be used outside an exception handler");
  SqlError raised = error_of(step);
  if (step.level == Level::kException) throw std::move(raised);
  if (!client_wants(runtime_, step.level)) return Flow::kOn;
  std::string severity(kLevels.at(std::to_underlying(step.level)));
  std::ranges::transform(severity, severity.begin(), to_upper);
  add_context(raised);
  runtime_.client.notice(raised.to_diagnostic(std::move(severity)));
  return Flow::kOn;
}

Activation::Flow Activation::perform(const Assert& step) {
  constexpr std::string_view kSwitch = "plpgsql.check_asserts";
  const std::string checks = runtime_.setting(kSwitch).value_or("");
  if ((!checks.empty() && !parse_flag(kSwitch, checks)) || holds(step.condition)) return Flow::kOn;
  const FieldValue message = step.message != nullptr ? evaluate(*step.message) : FieldValue{};
  throw SqlError(
      kAssertFailure, "{}",
      message.value.is_null() ? "assertion failed" : to_text(message.type, message.value, runtime_));
}

Activation::Flow Activation::perform(const GetDiagnostics& step) {
  if (step.stacked && handled_ == nullptr)
    throw SqlError("0Z002", "GET STACKED DIAGNOSTICS cannot be used outside an exception handler");
  for (const auto& [target, part] : step.items) {
    if (step.stacked) {
      assign(target, {{},
                      TypeId::kText,
                      Value::bytes(part != nullptr ? std::string_view(handled_->*part) : handled_->state)});
    } else {
      assign(target, {{}, TypeId::kInt8, Value::integer(static_cast<std::int64_t>(row_count_))});
    }
  }
  return Flow::kOn;
}

}  // namespace tideline::sql::routine
