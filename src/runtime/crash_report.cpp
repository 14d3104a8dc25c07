#include "runtime/crash_report.h"

#include <dlfcn.h>
#include <execinfo.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <span>

#include "runtime/sanitizers.h"

namespace tideline {
namespace {

constexpr bool kSanitizerReports = TIDELINE_ASAN + TIDELINE_TSAN > 0;
constexpr int kMostFrames = 24;

std::uintptr_t program_start = 0;

// It allocates nothing, since the heap may be what broke.
void report_and_die(int number) {
  alarm(1);  // Standard error may be full, and the other threads must not go on for long.
  std::array<char, 16> thread{};
  prctl(PR_GET_NAME, thread.data());
  std::array<void*, kMostFrames> frames{};
  std::array<char, 200 + 20 * kMostFrames> line{};
  char* end = fmt::format_to(line.data(), "level=error event=crash message=\"signal {} in {} at", number,
                             static_cast<const char*>(thread.data()));
  for (const void* frame : std::span(frames).first(backtrace(frames.data(), kMostFrames))) {
    const std::uintptr_t offset = reinterpret_cast<std::uintptr_t>(frame) - program_start;
    if (offset < kGiB) end = fmt::format_to(end, " {:#x}", offset);  // Others are in libraries.
  }
  end = fmt::format_to(end, "\"\n");
  [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, line.data(), end - line.data());
  (void)raise(number);
}

}  // namespace

void report_crashes() {
  if (kSanitizerReports) return;
  void* frame = nullptr;
  backtrace(&frame, 1);  // The first call loads a library.
  if (Dl_info program{}; dladdr(frame, &program) != 0)
    program_start = reinterpret_cast<std::uintptr_t>(program.dli_fbase);
  static const CrashStack main_stack;
  struct sigaction action{};
  action.sa_handler = report_and_die;
  action.sa_flags = static_cast<int>(SA_ONSTACK | SA_RESETHAND);
  for (const int number : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT}) sigaction(number, &action, nullptr);
}

CrashStack::CrashStack() {
  const stack_t stack{.ss_sp = bytes_.data(), .ss_size = bytes_.size()};
  if (!kSanitizerReports) sigaltstack(&stack, nullptr);
}

CrashStack::~CrashStack() {
  const stack_t none{.ss_flags = SS_DISABLE};
  if (!kSanitizerReports) sigaltstack(&none, nullptr);
}

}  // namespace tideline
