// What a client is told when a statement fails. Inside src/sql it travels as an exception, which
// the session catches; storage failures stay Results until must() turns them into one.
#pragma once

#include <fmt/core.h>

#include <exception>
#include <string>
#include <string_view>
#include <utility>

#include <memory>
#include "base/result.h"

namespace tideline::sql {

// Five characters with static storage.
using SqlState = std::string_view;

namespace sqlstate {
inline constexpr SqlState kProtocolViolation = "08P01";
inline constexpr SqlState kFeatureNotSupported = "0A000";
inline constexpr SqlState kCardinalityViolation = "21000";
inline constexpr SqlState kStringTooLong = "22001";
inline constexpr SqlState kNumericOutOfRange = "22003";
inline constexpr SqlState kNullValueNotAllowed = "22004";
inline constexpr SqlState kInvalidDatetimeFormat = "22007";
inline constexpr SqlState kDatetimeOverflow = "22008";
inline constexpr SqlState kInvalidTimeZoneDisplacement = "22009";
inline constexpr SqlState kSequenceLimitExceeded = "2200H";
inline constexpr SqlState kSubstringError = "22011";
inline constexpr SqlState kDivisionByZero = "22012";
inline constexpr SqlState kIntervalFieldOverflow = "22015";
inline constexpr SqlState kInvalidRegularExpression = "2201B";
inline constexpr SqlState kInvalidLimit = "2201W";
inline constexpr SqlState kInvalidOffset = "2201X";
inline constexpr SqlState kCharacterNotInRepertoire = "22021";
inline constexpr SqlState kInvalidParameterValue = "22023";
inline constexpr SqlState kInvalidEscapeSequence = "22025";
inline constexpr SqlState kInvalidTextRepresentation = "22P02";
inline constexpr SqlState kInvalidBinaryRepresentation = "22P03";
inline constexpr SqlState kBadCopyFormat = "22P04";
inline constexpr SqlState kUntranslatableCharacter = "22P05";
inline constexpr SqlState kNotNullViolation = "23502";
inline constexpr SqlState kUniqueViolation = "23505";
inline constexpr SqlState kCheckViolation = "23514";
inline constexpr SqlState kActiveTransaction = "25001";
inline constexpr SqlState kReadOnlyTransaction = "25006";
inline constexpr SqlState kNoActiveTransaction = "25P01";
inline constexpr SqlState kInFailedTransaction = "25P02";
inline constexpr SqlState kInvalidStatementName = "26000";
inline constexpr SqlState kInvalidAuthorization = "28000";
inline constexpr SqlState kDependentObjectsExist = "2BP01";
inline constexpr SqlState kInvalidCursorName = "34000";
inline constexpr SqlState kInvalidSavepoint = "3B001";
inline constexpr SqlState kInvalidSchemaName = "3F000";
inline constexpr SqlState kSerializationFailure = "40001";
inline constexpr SqlState kDeadlockDetected = "40P01";
inline constexpr SqlState kInsufficientPrivilege = "42501";
inline constexpr SqlState kSyntaxError = "42601";
inline constexpr SqlState kInvalidName = "42602";
inline constexpr SqlState kDuplicateColumn = "42701";
inline constexpr SqlState kAmbiguousColumn = "42702";
inline constexpr SqlState kUndefinedColumn = "42703";
inline constexpr SqlState kUndefinedObject = "42704";
inline constexpr SqlState kDuplicateObject = "42710";
inline constexpr SqlState kDuplicateAlias = "42712";
inline constexpr SqlState kAmbiguousFunction = "42725";
inline constexpr SqlState kGroupingError = "42803";
inline constexpr SqlState kDatatypeMismatch = "42804";
inline constexpr SqlState kWrongObjectType = "42809";
inline constexpr SqlState kCannotCoerce = "42846";
inline constexpr SqlState kUndefinedFunction = "42883";
inline constexpr SqlState kGeneratedAlways = "428C9";
inline constexpr SqlState kUndefinedTable = "42P01";
inline constexpr SqlState kUndefinedParameter = "42P02";
inline constexpr SqlState kDuplicateCursor = "42P03";
inline constexpr SqlState kDuplicateStatement = "42P05";
inline constexpr SqlState kDuplicateTable = "42P07";
inline constexpr SqlState kAmbiguousParameter = "42P08";
inline constexpr SqlState kInvalidColumnReference = "42P10";
inline constexpr SqlState kInvalidFunctionDefinition = "42P13";
inline constexpr SqlState kInvalidTableDefinition = "42P16";
inline constexpr SqlState kInvalidObjectDefinition = "42P17";
inline constexpr SqlState kIndeterminateDatatype = "42P18";
inline constexpr SqlState kDiskFull = "53100";
inline constexpr SqlState kOutOfMemory = "53200";
inline constexpr SqlState kLimitExceeded = "54000";
inline constexpr SqlState kStatementTooComplex = "54001";
inline constexpr SqlState kTooManyColumns = "54011";
inline constexpr SqlState kNotInPrerequisiteState = "55000";
inline constexpr SqlState kLockNotAvailable = "55P03";
inline constexpr SqlState kQueryCanceled = "57014";
inline constexpr SqlState kAdminShutdown = "57P01";
inline constexpr SqlState kCannotConnectNow = "57P03";
inline constexpr SqlState kIoError = "58030";
inline constexpr SqlState kInternalError = "XX000";
inline constexpr SqlState kDataCorrupted = "XX001";
}  // namespace sqlstate

struct Diagnostic;

struct SqlError : std::exception {
  enum class Origin : std::uint8_t {
    kStatement,  // Its state tells what went wrong.
    kRaised,     // By a routine, with whatever state it liked.
    // PostgreSQL would have gone on, so no handler was written for it.
    kRefusal,
    kRefusalOfSession,  // The same, and another session may get an answer.
  };

  template <class... Args>
  SqlError(SqlState code, fmt::format_string<Args...> text, Args&&... args)
      : state(code), message(fmt::format(text, std::forward<Args>(args)...)) {}
  explicit SqlError(const Error& error);

  // For `throw SqlError(...).with_hint(...).at(location);`
  SqlError with_detail(std::string text) && {
    detail = std::move(text);
    return std::move(*this);
  }
  SqlError with_hint(std::string text) && {
    hint = std::move(text);
    return std::move(*this);
  }
  SqlError at(int offset) && {
    location = offset;
    return std::move(*this);
  }
  SqlError with_origin(Origin its_origin) && {
    origin = its_origin;
    return std::move(*this);
  }
  [[nodiscard]] bool is_refusal() const { return origin >= Origin::kRefusal; }
  // For one that an index's expression gives: whether all sessions get it for this row, at all times.
  [[nodiscard]] bool follows_from_row() const;
  // Whether the same expression over the same values always gives it, unlike a cancel or a lack of memory.
  [[nodiscard]] bool follows_from_values() const {
    return state.starts_with("22") || state.starts_with("0A") || state.starts_with("54");
  }
  [[nodiscard]] const char* what() const noexcept override { return message.c_str(); }
  [[nodiscard]] Diagnostic to_diagnostic(std::string severity) const;
  // For a code that a user has made up.
  void set_own_state(std::string code) {
    state = *(own_state = std::make_shared<std::string>(std::move(code)));
  }

  SqlState state;
  Origin origin = Origin::kStatement;
  std::string message;
  std::string detail;
  std::string hint;
  std::string context;  // Such as "COPY t, line 3, column a".
  std::string table;
  std::string column;
  std::string constraint;
  int location = -1;  // A byte offset into the statement, from 0, as the parser gives it.
  std::shared_ptr<const std::string> own_state;
};

// 0A000: "`what` is not supported". It is a refusal.
[[nodiscard]] SqlError unsupported(std::string_view what, int location = -1);
// The same for what PostgreSQL does not support either, so that a handler may catch it.
[[nodiscard]] SqlError unsupported_anywhere(std::string_view what);

// The value of a Result, or its error thrown as a SqlError.
template <class T>
T must(Result<T>&& result) {
  if (!result) [[unlikely]]
    throw SqlError(result.error());
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

}  // namespace tideline::sql
