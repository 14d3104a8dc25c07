#include "cli/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>

namespace tideline::cli {
namespace {

enum class Life : std::uint8_t { kGone, kEnding, kRunning };

struct Sighting {
  Life life = Life::kGone;
  pid_t pid = 0;
  std::string identity;
  bool frozen = false;
};

// Files under /proc have no size, and vanish while they are read.
std::vector<std::string> words_after(const Path& file, std::string_view marker = {}) {
  std::ostringstream contents;
  contents << std::ifstream(file).rdbuf();
  const std::size_t at = marker.empty() ? 0 : contents.view().rfind(marker);
  if (at == std::string_view::npos) return {};
  std::istringstream rest(contents.str().substr(at + marker.size()));
  return {std::istream_iterator<std::string>(rest), {}};
}

Sighting look_at(pid_t pid) {
  // Fields of proc_pid_stat(5), counted from the state.
  constexpr std::size_t kState = 0;
  constexpr std::size_t kFlags = 6;
  constexpr std::size_t kThreads = 17;
  constexpr std::size_t kStartTick = 19;
  constexpr std::uint64_t kExitingFlag = 4;

  const Path folder = Path("/proc") / std::to_string(pid);
  const auto stat = words_after(folder / "stat", ")");
  const auto boot = words_after("/proc/sys/kernel/random/boot_id");
  if (stat.size() <= kStartTick) return {};
  Sighting seen{Life::kRunning, pid, fmt::format("{}/{}", boot.empty() ? "" : boot[0], stat[kStartTick]),
                stat[kState] == "T"};

  // The first thread turns zombie while others may still hold the locks and ports.
  const bool zombie = stat[kState] == "Z" || stat[kState] == "X";
  const auto pending = words_after(folder / "status", "ShdPnd:");
  const bool killed = !pending.empty() && (std::stoull(pending[0], nullptr, 16) >> (SIGKILL - 1) & 1U) != 0;
  if (zombie || killed || (std::stoull(stat[kFlags]) & kExitingFlag) != 0) seen.life = Life::kEnding;
  if (zombie && std::stoull(stat[kThreads]) <= 1) seen.life = Life::kGone;
  return seen;
}

Sighting look_for(const Path& pid_file) {
  pid_t pid = 0;
  std::string identity;
  std::istringstream(read_file(pid_file).value_or("")) >> pid >> identity;
  const Sighting seen = look_at(pid);
  return seen.identity == identity ? seen : Sighting{};
}

void send_signal(const Path& pid_file, int number) {
  const Sighting seen = look_for(pid_file);
  if (seen.life == Life::kGone) return;
  const auto handle = static_cast<int>(syscall(SYS_pidfd_open, seen.pid, 0));
  if (handle < 0) {
    if (errno != ESRCH) kill(seen.pid, number);  // An old kernel.
    return;
  }
  // The handle stays with one process, so looking again leaves no moment for the pid to be reused.
  if (look_for(pid_file).life != Life::kGone) syscall(SYS_pidfd_send_signal, handle, number, nullptr, 0);
  close(handle);
}

Result<pid_t> spawn(std::vector<std::string> command, std::string_view hidden_prefix, const Path& log_file) {
  const std::vector<char*> arguments = argv_of(command);
  std::vector<char*> environment;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (hidden_prefix.empty() || !std::string_view(*variable).starts_with(hidden_prefix)) {
      environment.push_back(*variable);
    }
  }
  environment.push_back(nullptr);

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   0600);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  pid_t pid = 0;
  const int error =
      posix_spawnp(&pid, arguments[0], &files, &attributes, arguments.data(), environment.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) return fail(file_error(error, "starting", command[0]));
  return pid;
}

}  // namespace

DetachedProcess::DetachedProcess(const Path& folder, std::string name)
    : name_(std::move(name)), pid_file_(folder / (name_ + ".pid")), log_file_(folder / (name_ + ".log")) {}

std::optional<pid_t> DetachedProcess::pid() const {
  const Sighting seen = look_for(pid_file_);
  return seen.life == Life::kRunning ? std::optional(seen.pid) : std::nullopt;
}

bool DetachedProcess::frozen() const { return look_for(pid_file_).frozen; }

Result<> DetachedProcess::start(const std::vector<std::string>& command,
                                std::string_view hidden_prefix) const {
  if (pid()) return {};
  TRY(await_exit(now()));
  // Opened first and overwritten in place, so that a node can be started on a full disk.
  constexpr std::size_t kPidFileBytes = 96;
  const File file = TRY(File::open(pid_file_, {.write = true, .create = true}));
  const pid_t started = TRY(spawn(command, hidden_prefix, log_file_));
  const std::string record = fmt::format("{}\n{}", started, look_at(started).identity);
  auto written = file.write_at(0, fmt::format("{:{}}\n", record, kPidFileBytes));
  if (!written) kill(started, SIGKILL);  // It is still our child, and nothing could find it later.
  return written;
}

void DetachedProcess::ask_to_end(int signal) const {
  send_signal(pid_file_, signal);
  send_signal(pid_file_, SIGCONT);
}

Result<> DetachedProcess::await_exit(Instant patience) const {
  while (look_for(pid_file_).life != Life::kGone) {
    if (now() > patience) send_signal(pid_file_, SIGKILL);
    if (now() > patience + 60s) {
      return fail(ErrorCode::kTimeout, "{} did not end when killed; its disk may hang, so see dmesg", name_);
    }
    sleep_for(2ms);
  }
  return {};
}

Error DetachedProcess::obituary() const {
  constexpr std::size_t kQuotedBytes = 800;
  Bytes tail(kQuotedBytes, '\0');
  const auto read_tail = [&]() -> Result<std::size_t> {
    const File log = TRY(File::open(log_file_));
    const std::uint64_t size = TRY(log.size());
    return log.read_at(size - std::min(size, kQuotedBytes), tail);
  };
  tail.resize(read_tail().value_or(0));
  if (tail.size() == kQuotedBytes && tail.find('\n') + 1 < tail.size()) tail.erase(0, tail.find('\n') + 1);
  if (tail.ends_with('\n')) tail.pop_back();
  return {ErrorCode::kUnavailable,
          fmt::format("{} stopped. {} ends with:\n{}", name_, log_file_.string(), tail)};
}

sigset_t block_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

Path own_program() {
  const Path link = "/proc/self/exe";
  std::error_code unknown;
  const Path program = std::filesystem::read_symlink(link, unknown);
  if (unknown) return "tideline";
  // After an upgrade only the link leads to this program. It comes second, since `top` then shows "exe".
  return path_exists(program) ? program : link;
}

std::vector<char*> argv_of(std::vector<std::string>& command) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  return arguments;
}

}  // namespace tideline::cli
