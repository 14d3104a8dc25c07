// Appending, commit latency, reading and opening. Set TMPDIR to the disk to measure.
#include <algorithm>
#include <thread>

#include "base/memory.h"
#include "log/fixture.h"

namespace tideline {
namespace {

void start_afresh(LogNode& node) {
  node.options = {};
  node.reopen();
  must(node.log->start_timeline({1, 1}));
}

// Each thread writes `records` page records and a commit, and then waits for the flush if `wait` is set.
void append(std::size_t threads, std::size_t records, std::size_t record_size, bool wait) {
  LogNode node;
  start_afresh(node);
  node.log->retention().set_archived(Lsn::max());
  std::vector<std::vector<Duration>> latencies(threads);
  const Instant began = now();
  std::vector<std::jthread> writers;
  writers.reserve(threads);
  for (auto& mine : latencies) {
    writers.emplace_back([&] {
      const Bytes edits(record_size, 'x');
      for (Instant start = now(); start < began + 3s; start = now()) {
        for (std::size_t i = 0; i < records; ++i) node.write(edits);
        const Lsn commit = node.write(edits, RecordKind::kCommit);
        if (wait) CHECK(node.log->flushed().wait(commit));
        mine.push_back(now() - start);
      }
    });
  }
  while (now() < began + 3s) {
    sleep_for(100ms);
    must(node.control->update([&](ControlState& state) { state.redo = node.log->flushed().get(); }));
  }
  writers.clear();
  const double megabytes = static_cast<double>(node.flush().offset()) / 1e6;
  const double seconds = to_seconds(now() - began);
  std::vector<Duration> all;
  for (const auto& mine : latencies) all.insert(all.end(), mine.begin(), mine.end());
  std::ranges::sort(all);
  fmt::print(
      "{:3} threads, {} x {} B, {}: {:.2f} M records/s, {:.0f} MB/s, {:.0f} flushes/s, p50 {:.3f} ms, p99 "
      "{:.3f} ms\n",
      threads, records + 1, record_size, wait ? "waiting" : "not waiting",
      static_cast<double>(all.size() * (records + 1)) / seconds / 1e6, megabytes / seconds,
      static_cast<double>(node.log->statistics().flushes) / seconds, to_seconds(all[all.size() / 2]) * 1e3,
      to_seconds(all[all.size() * 99 / 100]) * 1e3);
}

void read_back(std::size_t record_size) {
  LogNode node;
  start_afresh(node);
  const Bytes edits(record_size, 'x');
  while (node.log->end() < Lsn(2 * kGiB)) node.write(edits);
  const Lsn end = node.flush();
  node.close();
  Instant began = now();
  node.reopen();
  const double open_seconds = to_seconds(now() - began);
  for (const std::size_t size : {kMiB, 4 * kMiB}) {
    const AlignedBuffer buffer(size);
    began = now();
    for (Lsn from; from < end;) from = from + must(node.log->read(from, end, buffer.span()));
    fmt::print("{} B records: open {:.1f} ms, read from disk by {} MiB {:.0f} MB/s\n", record_size,
               open_seconds * 1e3, size / kMiB,
               static_cast<double>(end.offset()) / 1e6 / to_seconds(now() - began));
  }
}

}  // namespace
}  // namespace tideline

int main() {
  using tideline::append;
  append(1, 0, 100, true);
  append(128, 7, 100, true);
  append(128, 7, 1000, true);
  append(128, 63, 100, false);
  tideline::read_back(100);
  tideline::read_back(1000);
}
