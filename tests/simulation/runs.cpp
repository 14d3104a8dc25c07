#include "simulation/runs.h"

#include <malloc.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "runtime/sanitizers.h"

namespace tideline::simulation {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Verdict, seed, rule, detail, trace, counts)

namespace {

constexpr std::size_t kVerdictBytes = 64 * kKiB;
constexpr rlim_t kProcessorSeconds = TIDELINE_ASAN || TIDELINE_TSAN ? 600 : 60;

struct Child {
  std::uint64_t seed;
  char* verdict;
};

[[noreturn]] void be_child(const Runs& runs, Child self) {
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);  // Most buffers are barely touched.
  mallopt(M_TOP_PAD, 64 * kMiB);
  mallopt(M_MMAP_THRESHOLD, 32 * kMiB);
  const rlimit endless_loop{kProcessorSeconds * runs.length, kProcessorSeconds * runs.length};
  setrlimit(RLIMIT_CPU, &endless_loop);
  set_stage(self.seed, runs.tell_story, [self](const Verdict& verdict) {
    nlohmann::json(verdict)
        .dump(-1, ' ', true, nlohmann::json::error_handler_t::replace)
        .copy(self.verdict, kVerdictBytes - 1);
    std::fflush(stdout);
    _exit(0);
  });
  runs.play();
  end_run();
}

void run_twice(Runs runs, const std::function<bool(const Verdict&)>& hear) {
  runs.twice = false;
  std::map<std::uint64_t, std::uint64_t> traces;
  runs.run([&](const Verdict& verdict) { return traces.emplace(verdict.seed, verdict.trace).second; });
  runs.play = [play = runs.play] {
    mallopt(M_PERTURB, 'x');
    std::vector<Bytes> litter;
    for (std::size_t size = 0; size < 3000; ++size) litter.emplace_back(size * 37 % 1500, ' ');
    std::erase_if(litter, [](const Bytes& piece) { return piece.size() % 3 == 0; });
    play();
  };
  runs.run([&](Verdict verdict) {
    if (verdict.trace != traces.at(verdict.seed)) verdict.rule = "does not repeat";
    return hear(verdict);
  });
}

}  // namespace

void Runs::run(const std::function<bool(const Verdict&)>& hear) const {
  if (twice) return run_twice(*this, hear);
  std::map<pid_t, Child> children;
  for (std::uint64_t next = first_seed, end = first_seed + count; next < end || !children.empty();) {
    if (next < end && children.size() < jobs) {
      void* const shared =
          mmap(nullptr, kVerdictBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
      const Child child{next++, static_cast<char*>(shared)};
      std::fflush(stdout);
      const pid_t pid = fork();
      CHECK(shared != MAP_FAILED && pid >= 0);
      if (pid == 0) be_child(*this, child);
      children[pid] = child;
      continue;
    }
    int status = 0;
    const Child child = children.extract(wait(&status)).mapped();
    const bool concluded = status == 0 && child.verdict[0] != '\0';
    if (!hear(concluded ? nlohmann::json::parse(child.verdict).get<Verdict>()
                        : Verdict{child.seed, "crash",
                                  fmt::format("the run ended with the wait status {}", status)})) {
      end = next;
    }
    munmap(child.verdict, kVerdictBytes);
  }
}

void direct(std::function<void()> script) {
  Process& process = world().start_process(world().add_machine("director", "127.0.1.3"));
  world().scheduler.start(process, "director", [&] {
    script();
    end_run();
  });
  world().scheduler.run();
  end_run("stuck", "every task waits for another");
}

}  // namespace tideline::simulation
