#include "runtime/fault.h"

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <sstream>

#include "base/log_outlet.h"
#include "base/logging.h"
#include "runtime/clock.h"
#include "runtime/stand_in.h"
#include "runtime/sync.h"

namespace tideline {
namespace {

using Action = std::function<Result<>()>;

Action parse_action(const std::string& name, const std::string& text) {
  const std::size_t at = text.find('@');
  const std::string verb = text.substr(0, at);
  const long visit = at == std::string::npos ? 0 : std::strtol(text.c_str() + at + 1, nullptr, 10);
  if (verb != "crash" && verb != "fail" && !verb.starts_with("sleep:")) {
    panic(fmt::format("TIDELINE_FAULTS: unknown action \"{}\"; use crash, fail or sleep:MILLISECONDS", verb));
  }
  return [name, verb, visit, visits = std::make_shared<std::atomic<long>>(0)]() -> Result<> {
    if (visit != 0 && ++*visits != visit) return {};
    if (verb == "fail") return fail(ErrorCode::kIo, "injected fault at {}", name);
    if (verb == "crash") {
      report_warning("fault.crash", "injected crash at {}", name);
      flush_reports();
      (void)std::raise(SIGKILL);
    }
    sleep_for(std::chrono::milliseconds(std::strtol(verb.c_str() + verb.find(':') + 1, nullptr, 10)));
    return {};
  };
}

struct Registry {
  Registry() {
    const char* setting = std::getenv("TIDELINE_FAULTS");  // NOLINT(concurrency-mt-unsafe)
    std::istringstream list(setting != nullptr ? setting : "");
    for (std::string item; std::getline(list, item, ',');) {
      const std::string name = item.substr(0, item.find('='));
      actions[name] = parse_action(name, item.substr(item.find('=') + 1));
    }
    armed = !actions.empty();
  }

  std::atomic<bool> armed;
  Mutex mutex;
  std::map<std::string, Action, std::less<>> actions;  // These two are guarded by mutex.
  std::multiset<std::string_view> under_way;
  CondVar action_ended;
};

Registry& registry() {
  static auto* const instance = new Registry;
  return *instance;
}

}  // namespace

Result<> fault_point(std::string_view name) {
  if (stand_in != nullptr) return stand_in->fault_point(name);
  Registry& faults = registry();
  if (!faults.armed.load(std::memory_order_relaxed)) return {};
  std::unique_lock lock(faults.mutex);
  const auto found = faults.actions.find(name);
  if (found == faults.actions.end()) return {};
  const Action action = found->second;
  const auto visit = faults.under_way.insert(name);
  lock.unlock();
  Result<> outcome = action();
  lock.lock();
  faults.under_way.erase(visit);
  faults.action_ended.notify_all();
  return outcome;
}

ArmedFault::ArmedFault(std::string name, Action action) : name_(std::move(name)) {
  const std::lock_guard lock(registry().mutex);
  registry().actions[name_] = std::move(action);
  registry().armed = true;
}

ArmedFault::~ArmedFault() {
  Registry& faults = registry();
  std::unique_lock lock(faults.mutex);
  faults.actions.erase(name_);
  faults.armed = !faults.actions.empty();
  faults.action_ended.wait(lock, [&] { return !faults.under_way.contains(name_); });
}

}  // namespace tideline
