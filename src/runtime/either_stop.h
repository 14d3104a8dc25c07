#pragma once

#include <stop_token>

#include "runtime/sync.h"

namespace tideline {

// A stop that follows two others, and can also be requested by itself.
class EitherStop {
 public:
  explicit EitherStop(const std::stop_token& first, const std::stop_token& second = {})
      : first_(first, Forward{source_}), second_(second, Forward{source_}) {}

  [[nodiscard]] std::stop_token token() const { return source_.get_token(); }
  [[nodiscard]] std::stop_source source() const { return source_; }

 private:
  struct Forward {
    std::stop_source to;
    void operator()() const { to.request_stop(); }
  };
  std::stop_source source_;
  OnStop<Forward> first_;
  OnStop<Forward> second_;
};

}  // namespace tideline
