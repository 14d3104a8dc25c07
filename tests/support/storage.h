// One node's storage without the network, for the tests of the layers above it.
#pragma once

#include <thread>

#include "base/memory.h"
#include "redo/replayer.h"
#include "support/support.h"

namespace tideline {

class TestStorage {
 public:
  explicit TestStorage(PageOptions options = {.cache_bytes = 64 * kMiB}) : options_(options) { open(); }
  TestStorage(const TestStorage&) = delete;
  TestStorage& operator=(const TestStorage&) = delete;
  ~TestStorage() { close(); }

  // Replays the whole log, opens a timeline and starts writing. Whatever is flushed counts as saved.
  void lead(std::uint64_t least_timeline = 0) {
    follower_ = {};
    const Lsn end = must(
        log->start_timeline({std::max(log->history().newest().number + 1, least_timeline), random_id()}));
    log->saved().raise(end);
    CHECK(replayer->replayed().wait(end) && replayer->consistent());
    replayer.reset();
    cache->start_writing();
    saver_ = std::jthread([this](const std::stop_token& stop) {
      while (log->flushed().wait(log->saved().get() + 1, kNever, stop))
        log->saved().raise(log->flushed().get());
    });
  }

  // As if the standbys had gone: nothing more is saved.
  void stop_saving() { saver_ = {}; }

  // Copies and replays the primary's saved log in the background. The primary must outlive that.
  void follow(TestStorage& primary) {
    follower_ = {};
    must(log->adopt(primary.log->history()));
    CHECK(log->flushed().wait(log->end()));
    log->saved().raise(log->end());
    follower_ = std::jthread([this, &source = *primary.log](const std::stop_token& stop) {
      const AlignedBuffer buffer(kMiB);
      while (source.saved().wait(log->end() + 1, kNever, stop) && !stop.stop_requested()) {
        const std::size_t size = must(source.read(log->end(), source.saved().get(), buffer.span()));
        must(log->receive(log->end(), {buffer.data(), size}));
        CHECK(log->flushed().wait(log->end()));
        log->saved().raise(log->end());
      }
    });
  }
  void stop_following() { follower_ = {}; }
  void catch_up_with(const TestStorage& primary) const {
    CHECK(replayer->replayed().wait(primary.log->end()));
  }

  // Loses the cache, keeps all of the log, and starts again under replay.
  void crash() {
    close();
    open();
  }

  void close() {
    follower_ = {};
    saver_ = {};
    if (cache) cache->interrupt();
    replayer.reset();
    cache.reset();
    if (log) CHECK(log->flushed().wait(log->end()));
    log.reset();
    control.reset();
  }

  void open_log() {
    control = must(Control::open(dir.path()));
    log = must(Log::open(*control, {.buffer_bytes = 16 * kMiB}));
  }

  void open_cache() {
    cache = must(PageCache::open(*control, *log, options_));
    replayer = Replayer::start(*cache, *log, log->saved(), replay_threads);
  }

  void open() {
    open_log();
    open_cache();
  }

  ScratchDir dir;
  std::size_t replay_threads = 4;
  std::unique_ptr<Control> control;
  std::unique_ptr<Log> log;
  std::unique_ptr<PageCache> cache;
  std::unique_ptr<Replayer> replayer;

 private:
  PageOptions options_;
  std::jthread saver_;
  std::jthread follower_;
};

}  // namespace tideline
