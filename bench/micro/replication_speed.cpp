// Commit latency with four standbys, and catching up, over loopback. Set TMPDIR to the disk to measure.
#include <sys/resource.h>

#include <algorithm>
#include <deque>
#include <thread>

#include "replication/fixture.h"

namespace tideline {
namespace {

double cpu_seconds() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

struct Shard {
  explicit Shard(int standby_count) {
    primary.sender.reset();
    primary.options = {};
    primary.reopen();
    primary.sender = LogSender::start(*primary.server, *primary.log, {});
    primary.sender->count({"n2", "n3"});
    for (int i = 0; i < standby_count; ++i) {
      Standby& standby = standbys.emplace_back(fmt::format("n{}", i + 2));
      standby.options = {};
      standby.reopen();
    }
  }

  Primary primary;
  std::deque<Standby> standbys;
};

// As the checkpointer would, with the redo pointer a little way behind.
void release_log(LogNode& node, Lsn until) {
  node.log->retention().set_archived(Lsn::max());
  must(node.control->update(
      [&](ControlState& state) { state.redo = std::min(until, node.log->saved().get()); }));
}

// Latency counts from when each transaction was due.
void commit_at(int rate, std::size_t transaction_bytes) {
  constexpr int kClients = 128;
  Shard shard(4);
  for (Standby& standby : shard.standbys) standby.follow(shard.primary.server->address());
  const Instant began = now();
  const Instant measured_from = began + 3s;
  const Instant end = measured_from + 4s;
  std::vector<std::vector<Duration>> latencies(kClients);
  std::vector<std::jthread> clients;
  clients.reserve(kClients);
  for (int client = 0; client < kClients; ++client) {
    clients.emplace_back([&, client] {
      const Bytes edits(transaction_bytes / 8, 'x');
      const Duration gap = Duration(1s) / rate;
      for (Instant due = began + client * gap; now() < end; due += kClients * gap) {
        std::this_thread::sleep_until(due);
        for (int i = 0; i < 7; ++i) shard.primary.write(edits);
        CHECK(shard.primary.log->saved().wait(shard.primary.write(edits, RecordKind::kCommit)));
        if (now() > measured_from) latencies[client].push_back(now() - due);
      }
    });
  }
  const double cpu_before = cpu_seconds();
  while (now() < end) {
    const Lsn saved = shard.primary.log->saved().get();
    sleep_for(500ms);
    release_log(shard.primary, saved);
    for (Standby& standby : shard.standbys) release_log(standby, saved);
  }
  clients.clear();
  const double seconds = to_seconds(now() - began);
  std::vector<Duration> all;
  for (const auto& mine : latencies) all.insert(all.end(), mine.begin(), mine.end());
  std::ranges::sort(all);
  const auto percentile = [&](std::size_t per_mille) {
    return to_seconds(all[all.size() * per_mille / 1000]) * 1e3;
  };
  const LogStatistics statistics = shard.primary.log->statistics();
  fmt::print(
      "{} a second of {} B: did {}, p50 {:.2f} ms, p99 {:.2f} ms, p99.9 {:.2f} ms, {:.0f} flushes/s of "
      "{:.2f} ms, {:.1f} cores\n",
      rate, transaction_bytes, all.size() / 4, percentile(500), percentile(990), percentile(999),
      static_cast<double>(statistics.flushes) / seconds,
      to_seconds(statistics.flush_time) * 1e3 / static_cast<double>(statistics.flushes),
      (cpu_seconds() - cpu_before) / seconds);
}

void catch_up(std::size_t record_size) {
  Shard shard(1);
  const Bytes edits(record_size, 'x');
  while (shard.primary.log->end() < Lsn(2 * kGiB)) shard.primary.write(edits);
  const Lsn end = shard.primary.flush();
  const Instant began = now();
  shard.standbys[0].follow(shard.primary.server->address());
  CHECK(shard.standbys[0].log->flushed().wait(end));
  fmt::print("catching up on {} B records: {:.0f} MB/s\n", record_size,
             static_cast<double>(end.offset()) / 1e6 / to_seconds(now() - began));
}

}  // namespace
}  // namespace tideline

int main() {
  tideline::commit_at(1'000, 800);
  tideline::commit_at(40'000, 800);
  tideline::commit_at(40'000, 7'500);
  tideline::catch_up(100);
  tideline::catch_up(1000);
}
