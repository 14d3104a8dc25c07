#include "base/logging.h"

#include <fmt/format.h>
#include <spdlog/details/console_globals.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>

#include "base/log_outlet.h"
#include "base/result.h"

namespace tideline {
namespace {

std::atomic<LogOutlet*> outlet = nullptr;

class Sink final : public spdlog::sinks::base_sink<spdlog::details::console_mutex::mutex_t> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    if (LogOutlet* chosen = outlet.load()) return chosen->write({line.data(), line.size()});
    (void)std::fwrite(line.data(), 1, line.size(), stderr);
  }
  void flush_() override {}
};

spdlog::logger& logger() {
  // Never destroyed, so that threads may report while the process exits.
  static auto* const instance = [] {
    auto* made = new spdlog::logger("tideline", std::make_shared<Sink>());
    made->set_pattern("time=%Y-%m-%dT%H:%M:%S.%fZ level=%l %v", spdlog::pattern_time_type::utc);
    return made;
  }();
  return *instance;
}

void (*diversion)(Severity, std::string_view, std::string_view) = nullptr;

}  // namespace

void divert_reports(void (*sink)(Severity, std::string_view, std::string_view)) { diversion = sink; }

void send_reports_to(LogOutlet& chosen) { outlet = &chosen; }

void flush_reports() {
  if (LogOutlet* chosen = outlet.load()) chosen->flush();
}

void report(Severity severity, std::string_view event, std::string_view message) {
  if (diversion != nullptr) return diversion(severity, event, message);
  const auto level = severity == Severity::kInfo      ? spdlog::level::info
                     : severity == Severity::kWarning ? spdlog::level::warn
                                                      : spdlog::level::err;
  logger().log(level, "event={} message={:?}", event, fmt::string_view(message));
}

void panic(std::string_view why) {
  report(Severity::kError, "panic", why);
  flush_reports();
  std::abort();
}

void check_failed(const char* condition, const char* file, int line) {
  panic(fmt::format("{}:{}: check failed: {}", file, line, condition));
}

}  // namespace tideline
