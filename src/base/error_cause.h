// What a caller may need to know of an error besides its code. Never decide by an error's message: that is
// for people, and may be reworded. A cause does not cross the network.
#pragma once

#include "base/result.h"

namespace tideline {

enum class ErrorCause : std::uint8_t {
  kNone,
  kConnectionRefused,  // The machine answers, and nothing listens at that port.
  kUnreachable,        // The machine is silent, or no route leads to it.
  kColdStorage,        // The object is intact, but must be fetched back before it can be read.
  kArchiveGap,         // A part of the archived log is missing or damaged.
  kOldCopy,            // The place holds an earlier state of the repository.
  kUnfinishedLook,     // The repository is there, and a request to it was given up.
  kRightLacking,       // The credentials are good, and do not allow this request.
  kCredentialsLapsed,
  kNodeBusy,  // A limit that all sessions share is reached, so the same request may succeed later.
};

template <class... Args>
[[nodiscard]] std::unexpected<Error> fail(ErrorCode code, ErrorCause cause, fmt::format_string<Args...> text,
                                          Args&&... args) {
  return std::unexpected(Error{code, fmt::format(text, std::forward<Args>(args)...), cause});
}

template <class T>
[[nodiscard]] bool failed_for(ErrorCause cause, const Result<T>& outcome) {
  return !outcome && outcome.error().cause == cause;
}

}  // namespace tideline
