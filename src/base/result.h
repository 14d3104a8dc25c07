// Errors as values. Operating errors travel in a Result; bugs abort through CHECK.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <expected>
#include <string>
#include <string_view>
#include <utility>

namespace tideline {

enum class ErrorCode : std::uint8_t {
  kInvalid,      // The caller or the user asked for something wrong.
  kNotFound,     // Known to be absent; never "could not look".
  kExists,       // Already there.
  kIo,           // A local disk operation failed.
  kDiskFull,     // Retry once space is freed.
  kCorrupt,      // Stored or received bytes are damaged.
  kUnsupported,  // An unknown format version or feature.
  kUnavailable,  // A peer, etcd or the repository did not answer; retrying may help.
  kTimeout,
  kDenied,     // Wrong credentials, or another shard.
  kStopped,    // The component is shutting down, or the node lost its role.
  kCancelled,  // A user asked to stop this work.
  kConflict,   // Lost a race: a compare-and-swap, or a serialization failure.
  kDeadlock,
  kLockTimeout,
  kSnapshotTooOld,
  kReadOnly,
  kTooLarge,  // Past a stated limit.
};

enum class ErrorCause : std::uint8_t;  // In error_cause.h, so that a new one rebuilds little.

struct Error {
  ErrorCode code{};
  ErrorCause cause{};
  std::string message;  // What went wrong and, where a person can act, the next step.

  Error() = default;
  Error(ErrorCode kind, std::string text, ErrorCause why = {})
      : code(kind), cause(why), message(std::move(text)) {}

  [[nodiscard]] Error context(std::string_view doing) const {
    return {code, fmt::format("{}: {}", doing, message), cause};
  }
};

template <class T = void>
using Result = std::expected<T, Error>;

template <class... Args>
[[nodiscard]] std::unexpected<Error> fail(ErrorCode code, fmt::format_string<Args...> text, Args&&... args) {
  return std::unexpected(Error{code, fmt::format(text, std::forward<Args>(args)...)});
}

[[nodiscard]] inline std::unexpected<Error> fail(Error error) { return std::unexpected(std::move(error)); }

// Logs and aborts. For bugs, and for failures after which memory and disk may disagree.
[[noreturn]] void panic(std::string_view why);
[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace tideline

// Aborts when false, in release builds too. User input must never reach one.
#define CHECK(...) \
  (__builtin_expect(!!(__VA_ARGS__), 1) ? void() : ::tideline::check_failed(#__VA_ARGS__, __FILE__, __LINE__))

// Yields the value of a Result, or returns its error to the caller: `auto file = TRY(File::open(...));`
#define TRY(...)                                                 \
  __extension__({                                                \
    auto try_result = (__VA_ARGS__);                             \
    if (!try_result) [[unlikely]]                                \
      return ::std::unexpected(::std::move(try_result).error()); \
    ::tideline::detail::unwrap(::std::move(try_result));         \
  })

namespace tideline::detail {
template <class T, class Failure>
T unwrap(std::expected<T, Failure>&& result) {
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}
}  // namespace tideline::detail
