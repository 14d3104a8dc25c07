#include "node/admin/protocol.h"

#include <algorithm>
#include <array>

namespace tideline::admin {
namespace {

struct Spelling {
  ErrorCode code;
  std::string_view name;
  int http_status;
};

// The first stands in for every code that is not listed.
constexpr std::array<Spelling, 13> kSpellings{{{ErrorCode::kIo, "failed", 500},
                                               {ErrorCode::kInvalid, "invalid", 400},
                                               {ErrorCode::kNotFound, "not_found", 404},
                                               {ErrorCode::kExists, "exists", 409},
                                               {ErrorCode::kDiskFull, "disk_full", 507},
                                               {ErrorCode::kCorrupt, "corrupt", 500},
                                               {ErrorCode::kUnsupported, "unsupported", 501},
                                               {ErrorCode::kUnavailable, "unavailable", 503},
                                               {ErrorCode::kTimeout, "timeout", 504},
                                               {ErrorCode::kDenied, "denied", 401},
                                               {ErrorCode::kStopped, "stopped", 503},
                                               {ErrorCode::kCancelled, "cancelled", 409},
                                               {ErrorCode::kConflict, "conflict", 409}}};

template <class Key>
const Spelling& spelling_by(Key Spelling::* field, const Key& key) {
  const auto* found = std::ranges::find(kSpellings, key, field);
  return found == kSpellings.end() ? kSpellings.front() : *found;
}

}  // namespace

std::string line_of(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string last_line(const Result<Json>& outcome) {
  if (outcome) return line_of({{"result", *outcome}});
  const Error& error = outcome.error();
  return line_of(
      {{"error", {{"code", spelling_by(&Spelling::code, error.code).name}, {"message", error.message}}}});
}

Result<Json> outcome_of(const Json& last_line) {
  if (last_line.contains("result")) return last_line.at("result");
  const Json& error = last_line.at("error");
  const std::string name = error.at("code");
  return fail(Error{spelling_by(&Spelling::name, std::string_view(name)).code, error.at("message")});
}

int http_status_of(ErrorCode code) { return spelling_by(&Spelling::code, code).http_status; }

}  // namespace tideline::admin
