// A run is the list of changes of one stretch of archived log:
//
//   runs/<length>/<group>/<from>-<to>-<timeline id>                       Its head, which is stored last.
//   runs/<length>/<group>/parts/<from>-<to>-<timeline id>-<first page>    Some megabytes of the list.
//
// Its stretch begins at a multiple of its length, so every node would make the same one. The timeline is that
// of its last byte, which stands for all of the history before.
#pragma once

#include "log/history.h"
#include "pages/source.h"
#include "repo/runs/page_change.h"
#include "repo/store/stored_object.h"

namespace tideline::repo {

inline constexpr const char* kRunsFolder = "runs";

struct RunName {
  Stretch stretch;
  std::uint64_t timeline_id = 0;

  static RunName on(const History& history, Stretch stretch) {
    return {stretch, history.timeline_until(stretch.to).id};
  }
  [[nodiscard]] bool lies_on(const History& history) const { return *this == on(history, stretch); }
  [[nodiscard]] std::string key() const;
  [[nodiscard]] std::string part_key(std::uint64_t first_page) const;
  bool operator==(const RunName&) const = default;
};

// Which pages a part has, and in which frames. Its note says that: for each frame its length, its number of
// changes, and the step to each one's page.
struct OpenPart {
  StoredObject object;
  std::vector<std::uint32_t> pages;
  struct Frame {
    std::uint32_t first_page;
    std::uint32_t start;
    std::uint32_t end;
  };
  std::vector<Frame> frames;

  static Result<OpenPart> of(StoredObject object);
  // Both are sorted.
  [[nodiscard]] std::vector<ByteRange> frames_with(std::span<const PageRange> wanted) const;
  [[nodiscard]] std::size_t memory_bytes() const {
    return object.memory_bytes() + std::span(pages).size_bytes() + std::span(frames).size_bytes();
  }
};

struct Run {
  static constexpr std::size_t kMarkBytes = 128 * kKiB;
  struct Part {
    std::uint32_t first_page;
    std::uint32_t last_page;
    std::uint32_t directory_bytes;
    std::shared_ptr<const OpenPart> held;  // Of a run that is only in memory.
  };

  Repository* repository = nullptr;  // Null if it is only in memory.
  RunName name;
  std::vector<Part> parts;
  std::vector<std::uint32_t> marks;  // The page after each kMarkBytes of the list.

  static Result<Run> load(Repository& repository, const RunName& name, const std::stop_token& stop);
  // Stores a list whose pages are past those that the run has.
  [[nodiscard]] Result<> append(ByteView list, const std::stop_token& stop);
  [[nodiscard]] Result<> store_head(const std::stop_token& stop) const;
};

// The lengths of which there are runs, longest first.
[[nodiscard]] Result<std::vector<std::uint64_t>> run_lengths(Repository& repository,
                                                             const std::stop_token& stop);
// Those of that length and history that end in `stretch`, in order.
[[nodiscard]] Result<std::vector<RunName>> list_runs(Repository& repository, std::uint64_t length,
                                                     const History& history, Stretch stretch,
                                                     const std::stop_token& stop);

// Each name is a whole key.
struct RunObjects {
  struct Object : Listing::Object {
    RunName run;
  };
  std::vector<Object> heads;
  std::vector<Object> parts;
};
// Visits the runs of any history that begin before `before`, some at a time, on many threads.
[[nodiscard]] Result<> visit_runs(Repository& repository, Lsn before,
                                  const std::function<Result<>(const RunObjects&)>& visit,
                                  const std::stop_token& stop);

}  // namespace tideline::repo
