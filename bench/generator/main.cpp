// tideline-load: offers payments to Tideline or PostgreSQL, and prints what it sees as lines of JSON.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <random>

#include "books.h"
#include "worker.h"

namespace tideline::generator {
namespace {

constexpr double kLongestLoginS = 60;

sigset_t stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

// False if a signal came first.
bool sleep_until(double moment) {
  const sigset_t signals = stop_signals();
  for (double left; (left = moment - clock_s()) > 0;) {
    const timespec timeout{0, static_cast<long>(std::min(left, 0.5) * 1e9)};
    if (sigtimedwait(&signals, nullptr, &timeout) > 0) return false;
  }
  return true;
}

double processor_s() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

class Run {
 public:
  Run(const Options& options, Hosts& hosts) : options_(options), workload_(options) {
    for (unsigned index = 0; index < options.threads; ++index)
      workers_.push_back(std::make_unique<Worker>(options, workload_, hosts, schedule_, index));
  }
  ~Run() { schedule_.end = 0; }

  Result<> await_logins() {
    const double deadline = clock_s() + kLongestLoginS;
    double progressed = clock_s();
    for (unsigned most = 0;;) {
      Tally ignored;
      const auto progress = collect(ignored);
      if (progress.connected == options_.clients) return {};
      if (progress.connected > std::exchange(most, std::max(most, progress.connected)))
        progressed = clock_s();
      if (clock_s() > std::min(deadline, progressed + 2 * options_.login_timeout_s) ||
          !sleep_until(clock_s() + 0.02)) {
        return fail(ErrorCode::kUnavailable, "{} of {} clients logged in: {}", progress.connected,
                    options_.clients, progress.login_error);
      }
    }
  }

  // Returns the summary.
  Json offer() {
    const double start = std::max(clock_s(), options_.start_at - unix_time(0)), spent = processor_s();
    if (options_.seconds > 0) schedule_.end = start + options_.seconds;
    schedule_.start = start;
    print({{"event", "start"}, {"time", rounded(unix_time(start))}, {"seed", options_.seed}});
    double last = start;
    for (int step = 1; last < schedule_.end; ++step) {
      if (!sleep_until(std::min<double>(start + step * options_.interval_s, schedule_.end)))
        schedule_.end = clock_s();
      const double now = clock_s();
      report_interval(now, now - start, now - std::exchange(last, now));
    }
    for (auto& worker : workers_) worker->join();

    Json line{{"event", "summary"}, {"time", rounded(unix_time(last))}, {"seconds", rounded(last - start)}};
    const auto progress = collect(total_);
    total_.describe(line, last - start);
    line["overdue"] = progress.overdue;
    line["own_cpu_us"] = rounded((processor_s() - spent) * 1e6 / std::max<double>(1, total_.latency.count()));
    line["outages"] = describe_outages(total_.outages);
    return line;
  }

  Result<bool> check() {
    if (options_.no_check || options_.reads) return total_.wrong == 0;
    const sigset_t signals = stop_signals();
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
    std::vector<bool> acknowledged;
    for (const auto& worker : workers_) worker->mark_acknowledged(acknowledged);
    Json line{{"event", "check"}};
    const bool kept = TRY(check_keys(options_, workload_, std::move(acknowledged), line));
    const bool balanced = TRY(check_books(options_, line));
    print(line);
    return kept && balanced && total_.wrong == 0;
  }

 private:
  Worker::Progress collect(Tally& tally) {
    Worker::Progress progress;
    for (auto& worker : workers_) worker->collect(tally, progress);
    return progress;
  }

  void report_interval(double now, double elapsed_s, double seconds) {
    Tally tally;
    const auto progress = collect(tally);
    Json line{{"event", "interval"},
              {"time", rounded(unix_time(now))},
              {"elapsed_s", rounded(elapsed_s)},
              {"seconds", rounded(seconds)}};
    tally.describe(line, seconds);
    line["connected"] = progress.connected;
    line["overdue"] = progress.overdue;
    if (options_.histograms) line["histogram"] = tally.latency.buckets();
    print(line);
    total_.add(tally);
  }

  const Options& options_;
  Workload workload_;
  Schedule schedule_;
  Tally total_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

Result<bool> offer_load(Options& options) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  const sigset_t signals = stop_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  options.threads = std::min(options.threads, options.clients);

  const auto hosts = TRY(Hosts::parse(options));
  const auto login = options.scram_iterations > 0 ? TRY(CheapLogin::create(options)) : nullptr;
  if (login) {
    hosts->set("user", login->user);
    hosts->set("password", login->password);
  }
  Run run(options, *hosts);
  TRY(run.await_logins());
  print(run.offer());
  return run.check();
}

void add_load_options(CLI::App& command, Options& options) {
  command.add_option("-c,--clients", options.clients, "Connections; all log in before the clock starts")
      ->check(CLI::PositiveNumber);
  command.add_option("-j,--threads", options.threads, "Threads")->check(CLI::PositiveNumber);
  command
      .add_option("-R,--rate", options.rate,
                  "A second, with latency counted from when each was due; 0 is flat out")
      ->check(CLI::NonNegativeNumber);
  command.add_option("-T,--seconds", options.seconds,
                     "How long; 0 is until SIGINT or SIGTERM, which always end it in good order");
  command.add_option("--start-at", options.start_at, "Unix time at which to start the clock");
  auto* batch = command.add_option("-b,--batch", options.batch, "The most in one round trip")
                    ->check(CLI::PositiveNumber);
  command.add_option("--linger", options.linger_s, "Seconds that one may wait for its batch to fill");
  command.add_flag("--one-sync", options.one_sync, "One Sync for a round trip, not one for each transaction");
  command.add_flag("--unprepared", options.unprepared, "Parse each statement each time");
  command.add_flag("--stepwise", options.stepwise, "A round trip for each statement")->excludes(batch);
  command.add_option("--timeout", options.timeout_s, "Seconds after which a silent server is left");
  command.add_option("--login-timeout", options.login_timeout_s, "The same, for a login");
  command.add_option("--interval", options.interval_s, "Seconds between lines")->check(CLI::PositiveNumber);
  command.add_flag("--histograms", options.histograms, "Put all latencies in each line");
}

int run_command(int argc, char** argv) {
  Options options;
  options.seed = std::uint64_t{std::random_device()()} << 32 | std::random_device()();
  CLI::App app("Offers the payments workload to Tideline or PostgreSQL. Fails if any answer was wrong.");
  app.option_defaults()->always_capture_default();
  app.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description) {
    auto* command = app.add_subcommand(name, description);
    command->add_option("conninfo", options.conninfo, "As for libpq; list every node")->required();
    command->add_option("-a,--accounts", options.accounts, "The ledger's size; 2.6 GB a million")
        ->check(CLI::Range(4LL, 4'000'000'000LL));
    return command;
  };
  auto* fill_command = add_command("fill", "Create and fill the tables");
  fill_command->add_flag("--index", options.index, "With a secondary index on transfers");
  auto* pay = add_command("pay", "Pay, follow failovers, then check each acknowledged key and the books");
  add_load_options(*pay, options);
  std::string receipts = "server";
  pay->add_option("--receipts", receipts, "Who makes the 7 KiB receipt")
      ->check(CLI::IsMember({"server", "client", "none"}));
  pay->add_option("--append-from", options.first_new_slot,
                  "Add receipts from this slot on, and replace none");
  pay->add_flag("--search-alone", options.search_alone,
                "Each client tries the hosts in turn, not told by another which one leads");
  pay->add_option("--scram-iterations", options.scram_iterations,
                  "Log in as a new role whose password is hashed this often, not 4,096 times");
  pay->add_flag("--no-check", options.no_check, "Check the answers only");
  auto* read = add_command("read", "Read balances and their last entries, on the standbys");
  add_load_options(*read, options);
  auto* check = add_command("check", "Check the books");
  CLI11_PARSE(app, argc, argv);
  options.reads = read->parsed();
  if (receipts != "server") options.receipts = receipts == "client" ? Receipts::kClient : Receipts::kNone;

  const auto sound = [&]() -> Result<bool> {
    if (fill_command->parsed()) {
      TRY(fill(options));
      return true;
    }
    if (!check->parsed()) return offer_load(options);
    Json line{{"event", "check"}};
    const bool balanced = TRY(check_books(options, line));
    print(line);
    return balanced;
  }();
  if (!sound) fmt::print(stderr, "tideline-load: {}\n", sound.error().message);
  return sound.value_or(false) ? 0 : 1;
}

}  // namespace
}  // namespace tideline::generator

int main(int argc, char** argv) { return tideline::generator::run_command(argc, argv); }
