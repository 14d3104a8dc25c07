#include "node/repository/whole_look.h"

#include "node/repository/silence_limit.h"

namespace tideline {
namespace {

auto unfinished(const repo::Repository& repository) {
  return fail(ErrorCode::kUnavailable, ErrorCause::kUnfinishedLook,
              "{} is there, but has not answered in full", repository.url());
}

}  // namespace

Result<> WholeLook::greet(repo::Repository& repository, const std::stop_token& stop) {
  const SilenceLimit limit(repository, stop);
  Result<> connected = repository.connect(limit.token());
  if (connected || stop.stop_requested()) return connected;
  if (!limit.token().stop_requested() && !repository.store().hangs()) {
    is_unfinished_ = false;
    return connected;
  }
  if (is_unfinished_) return unfinished(repository);
  return fail(ErrorCode::kTimeout, "{} does not answer", repository.url());
}

Result<> WholeLook::take(repo::Repository& repository, const std::stop_token& stop,
                         const std::function<Result<>()>& read) {
  TRY(greet(repository, stop));
  const std::uint64_t unanswered = repository.store().unanswered();
  Result<> outcome = read();
  if (!outcome && stop.stop_requested()) return outcome;
  const bool was_given_up = !outcome && repository.store().unanswered() != unanswered;
  is_unfinished_ = was_given_up;
  return was_given_up ? unfinished(repository) : outcome;
}

}  // namespace tideline
