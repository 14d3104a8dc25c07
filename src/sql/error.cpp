#include "sql/error.h"

#include <algorithm>
#include <array>

#include "base/error_cause.h"
#include "sql/client.h"

namespace tideline::sql {
namespace {

constexpr SqlState kInsufficientResources = "53000";

SqlState state_of(const Error& error) {
  switch (error.code) {
    case ErrorCode::kInvalid:
      return sqlstate::kInvalidParameterValue;
    case ErrorCode::kNotFound:
      return sqlstate::kUndefinedObject;
    case ErrorCode::kExists:
      return sqlstate::kDuplicateObject;
    case ErrorCode::kIo:
      return sqlstate::kIoError;
    case ErrorCode::kDiskFull:
      return sqlstate::kDiskFull;
    case ErrorCode::kCorrupt:
      return sqlstate::kDataCorrupted;
    case ErrorCode::kUnsupported:
      return sqlstate::kFeatureNotSupported;
    case ErrorCode::kUnavailable:
      return sqlstate::kCannotConnectNow;
    case ErrorCode::kTimeout:
    case ErrorCode::kCancelled:
      return sqlstate::kQueryCanceled;
    case ErrorCode::kDenied:
      return sqlstate::kInsufficientPrivilege;
    case ErrorCode::kStopped:
      return sqlstate::kAdminShutdown;
    case ErrorCode::kConflict:
    case ErrorCode::kSnapshotTooOld:  // As PostgreSQL reports a conflict with recovery: retry.
      return sqlstate::kSerializationFailure;
    case ErrorCode::kDeadlock:
      return sqlstate::kDeadlockDetected;
    case ErrorCode::kLockTimeout:
      return sqlstate::kLockNotAvailable;
    case ErrorCode::kReadOnly:
      return sqlstate::kReadOnlyTransaction;
    case ErrorCode::kTooLarge:
      return error.cause == ErrorCause::kNodeBusy ? kInsufficientResources : sqlstate::kLimitExceeded;
  }
  return sqlstate::kInternalError;
}

}  // namespace

SqlError::SqlError(const Error& error)
    : state(state_of(error)),
      origin(error.code == ErrorCode::kUnsupported ? Origin::kRefusal : Origin::kStatement),
      message(error.message) {}

bool SqlError::follows_from_row() const {
  if (origin != Origin::kStatement) return origin != Origin::kRefusalOfSession;
  constexpr auto kClasses = std::to_array<std::string_view>({"0A", "0Z", "20", "21", "22", "23", "2F", "P0"});
  return state == sqlstate::kLimitExceeded || std::ranges::count(kClasses, state.substr(0, 2)) > 0;
}

Diagnostic SqlError::to_diagnostic(std::string severity) const {
  return {std::move(severity), std::string(state), message, detail, hint, context, table, column, constraint};
}

SqlError unsupported_anywhere(std::string_view what) {
  return unsupported(what).with_origin(SqlError::Origin::kStatement);
}

SqlError unsupported(std::string_view what, int location) {
  return SqlError(sqlstate::kFeatureNotSupported, "{} is not supported", what)
      .with_origin(SqlError::Origin::kRefusal)
      .at(location);
}

}  // namespace tideline::sql
