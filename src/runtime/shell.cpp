#include "runtime/shell.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <functional>
#include <vector>

#include "runtime/backoff.h"
#include "runtime/file.h"

namespace tideline {
namespace {

// In a process group of its own, with none of this program's files and no blocked signals.
Result<pid_t> spawn_shell(std::string command, int output, char* const* environment) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&files, output, STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);
  std::string shell = "/bin/sh";
  std::string flag = "-c";
  const std::array<char*, 4> words{shell.data(), flag.data(), command.data(), nullptr};
  pid_t child = 0;
  const int error = posix_spawn(&child, shell.c_str(), &files, &attributes, words.data(), environment);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) return fail(file_error(error, "running", shell));
  return child;
}

// `meanwhile` runs once more after the child has ended. If it fails, the child is killed.
Result<> await_shell(pid_t child, Instant deadline, const std::stop_token& stop,
                     const std::function<Result<>()>& meanwhile) {
  Result<> going;
  for (Backoff pause(1ms, 50ms); going && now() < deadline && sleep_for(pause.next(), stop);) {
    int status = 0;
    const bool ended = waitpid(child, &status, WNOHANG) != 0;
    going = meanwhile();
    if (ended && status == 0) return going;
    if (ended)
      return fail(ErrorCode::kIo, "it failed with status {}",
                  WIFEXITED(status) ? WEXITSTATUS(status) : status);
  }
  kill(-child, SIGKILL);
  waitpid(child, nullptr, 0);
  if (stop.stop_requested()) return fail(ErrorCode::kStopped, "stopped");
  return going ? fail(ErrorCode::kTimeout, "it took too long") : going;
}

Result<Bytes> collect(pid_t child, int input, Instant deadline, const std::stop_token& stop) {
  Bytes output;
  std::array<char, 4096> buffer{};
  TRY(await_shell(child, deadline, stop, [&]() -> Result<> {
    for (ssize_t got = 0; (got = read(input, buffer.data(), buffer.size())) > 0;) {
      if (output.append(buffer.data(), got).size() > kMiB)
        return fail(ErrorCode::kTimeout, "it printed too much");
    }
    return {};
  }));
  return output;
}

}  // namespace

Result<Bytes> output_of_shell(const std::string& command, Instant deadline, const std::stop_token& stop) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return fail(file_error(errno, "opening", "a pipe"));
  fcntl(ends[0], F_SETFL, O_NONBLOCK);
  const auto child = spawn_shell(command, ends[1], environ);
  close(ends[1]);
  auto output = child ? collect(*child, ends[0], deadline, stop) : fail(child.error());
  close(ends[0]);
  return output;
}

Result<> run_shell(const std::string& command, const std::map<std::string, std::string>& variables,
                   Instant deadline, const std::stop_token& stop) {
  std::vector<char*> environment;
  for (char** inherited = environ; *inherited != nullptr; ++inherited) {
    const std::string_view text = *inherited;
    if (!variables.contains(std::string(text.substr(0, text.find('='))))) environment.push_back(*inherited);
  }
  std::vector<std::string> added;
  added.reserve(variables.size());  // The environment points into it.
  for (const auto& [name, value] : variables)
    environment.push_back(added.emplace_back(fmt::format("{}={}", name, value)).data());
  environment.push_back(nullptr);
  const pid_t child = TRY(spawn_shell(command, STDERR_FILENO, environment.data()));
  return await_shell(child, deadline, stop, [] { return Result<>(); });
}

}  // namespace tideline
