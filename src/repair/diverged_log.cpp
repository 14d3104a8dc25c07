#include "repair/diverged_log.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/logging.h"
#include "log/data_folder.h"
#include "pages/edit.h"
#include "repair/data_folder.h"
#include "txn/summary.h"

namespace tideline {
namespace {

constexpr Format kDiscardedFormat{"TLDISCRD", 1};
constexpr Format kPartialFormat{"TLDISPRT", 1};  // The same, after the number of bytes that are not listed.
constexpr std::string_view kSuffix = ".commits";
constexpr std::size_t kMostListedCommits = 200'000;
constexpr std::size_t kMostLists = 100;  // Commands show only the newest.

Path discarded_folder(const Path& data_dir) { return data_dir / data_folder::kDiscarded; }

Path file_of(const Path& data_dir, const Discarded& discarded) {
  return discarded_folder(data_dir) /
         fmt::format("{:010}-{:016X}{}", discarded.timeline.number, discarded.fork.offset(), kSuffix);
}

// Oldest first.
Result<std::vector<std::string>> names_of_lists(const Path& data_dir) {
  const Path folder = discarded_folder(data_dir);
  auto names = path_exists(folder) ? TRY(list_directory(folder)) : std::vector<std::string>();
  std::erase_if(names, [](const std::string& name) { return !name.ends_with(kSuffix); });
  return names;
}

Result<> remove_old_lists(const Path& data_dir) {
  const std::vector<std::string> names = TRY(names_of_lists(data_dir));
  for (std::size_t i = 0; i + kMostLists < names.size(); ++i)
    TRY(remove_file(discarded_folder(data_dir) / names[i]));
  return {};
}

Result<> store_list(const Path& data_dir, const Discarded& discarded) {
  Bytes payload;
  Encoder out(payload);
  if (discarded.unlisted_bytes > 0) out.put(discarded.unlisted_bytes);
  out.put(discarded.fork).put(discarded.timeline).put(discarded.log_bytes);
  for (const DiscardedCommit& commit : discarded.commits) {
    out.put(commit.position).put(commit.time).put(commit.transaction).put_sized(commit.summary);
  }
  const Format& format = discarded.unlisted_bytes > 0 ? kPartialFormat : kDiscardedFormat;
  TRY(make_directories(discarded_folder(data_dir)));
  TRY(replace_file(file_of(data_dir, discarded), format.seal(payload)));
  if (const Result<> removed = remove_old_lists(data_dir); !removed)
    report_warning("rewind.old_lists_kept", "{}", removed.error().message);
  return {};
}

bool is_kept(const Control& control, const Discarded& discarded) {
  const auto kept = read_discarded(control.data_dir());
  return kept && kept->fork == discarded.fork && kept->timeline == discarded.timeline &&
         kept->log_bytes >= discarded.log_bytes;
}

void note_created_tree(Discarded& discarded, std::uint32_t serial, ByteView label) {
  std::optional<txn::Successor> tree = txn::Successor::take(label);
  if (tree && discarded.created_trees.contains(tree->predecessor)) {
    const std::optional<txn::Successor>& earlier = discarded.created_trees.at(tree->predecessor);
    tree = earlier ? std::optional(txn::Successor{earlier->predecessor, tree->key_layout}) : std::nullopt;
  }
  discarded.created_trees[serial] = tree;
}

Bytes hide_created_trees(ByteView encoded, Discarded& discarded) {
  auto summary = txn::CommitSummary::decode(encoded);
  if (!summary) return Bytes(encoded);
  const std::array parts{&summary->writes, &summary->later_kinds};
  for (const auto* writes : parts) {
    for (const auto& write : *writes) {
      if (write.operation == txn::Operation::kCreateTree)
        note_created_tree(discarded, write.tree_serial, write.key);
    }
  }
  for (auto* writes : parts) {
    for (auto& write : *writes) hide_created_tree(discarded, write);
  }
  return summary->encode();
}

}  // namespace

void hide_created_tree(const Discarded& discarded, txn::CommitSummary::Write& write) {
  const auto created = discarded.created_trees.find(write.tree_serial);
  if (created == discarded.created_trees.end()) return;
  write.tree_serial = UINT32_MAX;
  const std::optional<txn::Successor>& tree = created->second;
  if (!tree || write.operation == txn::Operation::kCreateTree || write.operation == txn::Operation::kDropTree)
    return;
  write.tree_serial = txn::Successor::kSerial;
  write.key.insert(0, tree->label());
}

Result<> add_commit(Discarded& discarded, const Record& record) {
  if (record.kind != RecordKind::kCommit) return {};
  const CommitPayload note = TRY(CommitPayload::decode(record.payload));
  if (note.summary == txn::CommitSummary::kUnlisted) return {};
  discarded.commits.push_back(
      {record.end, note.time, note.transaction, hide_created_trees(note.summary, discarded)});
  return {};
}

void limit_commits(Discarded& discarded) {
  auto& commits = discarded.commits;
  if (commits.size() <= kMostListedCommits) return;
  discarded.unlisted_bytes = commits[kMostListedCommits / 2 - 1].position.bytes_since(discarded.fork);
  commits.erase(commits.begin(), commits.begin() + kMostListedCommits / 2);
}

Result<> EditedPages::add(const Record& record) {
  TRY(for_each_edit(record.edits, [&](const Edit& edit) { pages_.push_back(edit.page); }));
  if (pages_.size() > 2 * distinct_) {
    sort_and_deduplicate(pages_);
    distinct_ = pages_.size();
  }
  return {};
}

Result<DivergedLog> DivergedLog::scan(Log& log, Lsn fork, Lsn ceiling) {
  const Lsn end = log.end();
  if (!log.flushed().wait(end)) return fail(ErrorCode::kStopped, "the log is closing");
  DivergedLog found{.discarded = {fork, log.history().timeline_until(end), end.bytes_since(fork)}};
  EditedPages edited(found.pages);
  TRY(for_each_record(log, fork, end, [&](const Record& record) -> Result<> {
    if (record.end <= ceiling) TRY(edited.add(record));
    return add_commit(found.discarded, record);
  }));
  sort_and_deduplicate(found.pages);
  return found;
}

Result<> write_discarded(const Path& data_dir, const Discarded& discarded) {
  if (discarded.log_bytes == 0) return {};
  Result<> written = store_list(data_dir, discarded);
  // None of it was acknowledged, and a node that cannot rejoin cannot free its disk either.
  if (!written && written.error().code == ErrorCode::kDiskFull) {
    report_warning("rewind.discarded_not_kept", "{} discarded commits are not listed: {}",
                   discarded.commits.size(), written.error().message);
    // An empty file needs no room, and keeps an older list from passing for this one.
    (void)File::open(file_of(data_dir, discarded), {.create = true, .exclusive = true});
    return {};
  }
  return written;
}

Result<> keep_discarded(DataFolder& folder, Discarded discarded) {
  const Control& control = folder.control();
  if (is_kept(control, discarded)) return {};
  folder.discarded_rows.await_listing();  // It may be about to write the same file.
  TRY(write_discarded(control.data_dir(), discarded));
  folder.discarded_rows.begin(control, folder.log(), std::move(discarded));
  return {};
}

Result<> keep_saved_discarded(DataFolder& folder, LogSource& log, Lsn look_from, Lsn fork,
                              PageSource& at_fork, std::uint64_t memory_bytes) {
  const Lsn end = folder.log().end();
  Discarded discarded{fork, folder.log().history().timeline_until(end), end.bytes_since(fork)};
  if (fork >= end || is_kept(folder.control(), discarded)) return {};
  if (!folder.log().flushed().wait(end)) return fail(ErrorCode::kStopped, "the log is closing");
  TRY(for_each_record(log, fork, end, [&](const Record& record) {
    limit_commits(discarded);
    return add_commit(discarded, record);
  }));
  TRY(list_saved_rows(discarded, log, look_from, at_fork, memory_bytes));
  folder.discarded_rows.await_listing();
  // These were acknowledged, so a full disk must not let the node go on without the list.
  return store_list(folder.control().data_dir(), discarded);
}

Result<> keep_discarded_log(DataFolder& folder, Lsn fork) {
  if (fork >= folder.log().end()) return {};
  return keep_discarded(folder, TRY(DivergedLog::scan(folder.log(), fork, fork)).discarded);
}

Result<> note_discarded_log(DataFolder& folder, Lsn fork, Lsn list_from) {
  Log& log = folder.log();
  const Lsn end = log.end();
  Discarded discarded{
      fork, log.history().timeline_until(end), end.bytes_since(fork), {}, end.bytes_since(fork)};
  if (fork >= end || is_kept(folder.control(), discarded)) return {};
  const Retention::Hold hold = log.retention().hold_all("the list of discarded commits");
  const Lsn from = std::min(std::max({fork, list_from, hold.position()}), end);
  Result<DivergedLog> scanned = DivergedLog::scan(log, from, from);
  if (!scanned && scanned.error().code != ErrorCode::kCorrupt) return fail(scanned.error());
  if (scanned) {
    discarded.commits = std::move(scanned->discarded.commits);
    discarded.unlisted_bytes = from.bytes_since(fork);
  }
  folder.discarded_rows.await_listing();
  return write_discarded(folder.control().data_dir(), discarded);
}

Result<Discarded> read_discarded(const Path& data_dir) {
  const std::vector<std::string> names = TRY(names_of_lists(data_dir));
  if (names.empty()) return fail(ErrorCode::kNotFound, "this node has discarded nothing");

  const Path path = discarded_folder(data_dir) / names.back();
  const Bytes sealed = TRY(read_file(path));
  if (sealed.empty()) {
    return fail(ErrorCode::kDiskFull,
                "the commits that this node last discarded are not listed: its disk was full");
  }
  const auto partial = kPartialFormat.open(sealed);
  const auto payload = partial ? partial : kDiscardedFormat.open(sealed);
  if (!payload) return fail(payload.error().context(path.string()));
  Decoder in(*payload);
  const std::uint64_t unlisted_bytes = partial ? in.get<std::uint64_t>() : 0;
  Discarded discarded{in.get<Lsn>(), in.get<Timeline>(), in.get<std::uint64_t>(), {}, unlisted_bytes};
  while (in.ok() && !in.finished()) {
    discarded.commits.push_back(
        {in.get<Lsn>(), in.get<WallTime>(), in.get<std::uint64_t>(), Bytes(in.get_sized())});
  }
  if (!in.ok()) return fail(ErrorCode::kCorrupt, "{} is malformed", path.string());
  return discarded;
}

}  // namespace tideline
