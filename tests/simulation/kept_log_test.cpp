// The kept log against a model of the pages, on a simulated disk. A needed record reads back right, unless
// its own file was damaged, and no record ever reads back wrong.
#include "log/kept_log.h"

#include <gtest/gtest.h>

#include "base/logging.h"
#include "log/kept/files.h"
#include "log/log.h"
#include "runtime/sanitizers.h"
#include "runtime/simulated/machine.h"
#include "runtime/task.h"
#include "simulation/runs.h"

namespace tideline::simulation {
namespace {

constexpr std::size_t kPages = 400;
constexpr const char* kFolder = "/node/data";
constexpr std::uint64_t kLargeDisk = 64 * kGiB;
// A crash comes at any time, or within a few transfers of one of these.
constexpr std::array kSteps{"",
                            "",
                            "log.kept.before_keep",
                            "log.kept.counted",
                            "log.kept.before_install",
                            "log.kept.before_discard",
                            "log.restart.before_removal"};

struct Value {
  std::uint32_t page;
  std::uint32_t size;
  std::uint64_t stamp;

  [[nodiscard]] Bytes bytes() const {
    Bytes all(bytes_of(*this));
    for (std::uint64_t word = stamp; all.size() < size; word = word * 6364136223846793005 + 1)
      all += bytes_of(word);
    all.resize(size);
    return all;
  }
};

// What outlives the node's processes.
struct Model {
  std::vector<Lsn> current = std::vector<Lsn>(kPages);  // Zero for none.
  std::vector<Lsn> durable = current;
  std::map<Lsn, Value> written;
  std::set<Lsn> damaged;
  std::uint64_t timelines = 0;
  LogOptions options;
  enum class Phase : std::uint8_t { kFaults, kCalm } phase = Phase::kFaults;
};

// One process. Its tasks interleave only where they wait, so the model needs no lock.
class Node final : public RecordOwner {
 public:
  explicit Node(Model& model) : model_(model) {}

  [[noreturn]] void live() {
    model_.current = model_.durable;
    control_ = with_room([] { return Control::open(kFolder); });
    open_log();
    while (model_.phase == Model::Phase::kFaults) {
      open_pages();
      work(dice().below(120));
      kept().set_owner(nullptr);
      model_.current = model_.durable;
      reshape_log();
    }
    open_pages();
    work(150);
    check_that_space_comes_back();
    end_run();
  }

  Result<> list_needed(const Visit& visit, const std::stop_token& /*stop*/) override {
    for (std::size_t page = 0; page < kPages; ++page) {
      if (dice().one_in(100)) sleep_for(dice().spread(10us, 20ms));
      if (model_.phase == Model::Phase::kFaults && dice().one_in(20 * kPages))
        return fail(ErrorCode::kIo, "the versions cannot be read");
      if (model_.current[page] != Lsn()) visit({&model_.current[page], 1});
      if (model_.durable[page] != Lsn() && model_.durable[page] != model_.current[page])
        visit({&model_.durable[page], 1});
    }
    return {};
  }

 private:
  KeptLog& kept() const { return control_->kept(); }

  template <class Try>
  static std::invoke_result_t<Try>::value_type with_room(Try attempt) {
    while (true) {
      auto result = attempt();
      if (result || result.error().code != ErrorCode::kDiskFull) return must("a step", std::move(result));
      sleep_for(100ms);
    }
  }

  void open_log() {
    log_ = with_room([&] { return Log::open(*control_, model_.options); });
    log_->retention().set_archived(Lsn::max());
  }

  void open_pages() {
    must("making a folder", make_directories(Path(kFolder) / "pages"));
    kept().set_owner(this);
    Bytes buffer(kMaxRecordBytes, '\0');
    for (Lsn at = control_->state().redo; at < log_->end();) {
      RecordCursor cursor({buffer.data(), must("replay", log_->read(at, Lsn::max(), buffer))}, at);
      while (const std::optional<Record> record = cursor.next()) {
        if (!record->edits.empty()) mark(load<Value>(record->edits.data()).page, record->end);
      }
      at = cursor.position();
    }
    with_room([&] { return log_->start_timeline({++model_.timelines, dice().bits()}); });
    check_all();
  }

  void mark(std::size_t page, Lsn end) {
    kept().keep(end);
    model_.current[page] = end;
  }

  void work(std::uint64_t steps) {
    const auto read_on = [this](const std::stop_token& stop) {
      while (sleep_for(dice().spread(100us, 20ms), stop)) check(dice().below(kPages), 1 + dice().below(8));
    };
    const std::array readers{start_task("reader", read_on), start_task("reader", read_on)};
    for (; steps > 0; --steps) {
      sleep_for(dice().spread(100us, 50ms));
      if (log_->admit()) write_some();
      if (dice().one_in(10)) checkpoint();
    }
  }

  void write_some() {
    // Whole segments then hold no value.
    for (int left = dice().one_in(60) ? 8 : 0; left > 0; --left)
      log_->append(RecordKind::kPages, Bytes(100'000, 'f'));
    std::vector<Lsn> ends;
    for (std::uint64_t left = dice().below(8); left > 0; --left) {
      const std::uint64_t longest = kMostValueRecordBytes - record_bytes(0, 0);
      const Value value(dice().below(dice().one_in(2) ? kPages : kPages / 10),
                        longest - dice().below(dice().one_in(4) ? longest - sizeof(Value) : 3),
                        dice().bits());
      const Reservation place = log_->reserve(0, value.size);
      model_.written[place.end] = value;
      model_.damaged.erase(place.end);
      log_->fill(place, RecordKind::kPages, {}, value.bytes());
      if (!kept().can_keep(place.start, place.end, value.bytes())) broken("keeps", "{}", place.end);
      ends.push_back(place.end);
    }
    CHECK(log_->flushed().wait(log_->append(RecordKind::kCommit, Bytes(dice().below(3000), 'c'))));
    for (const Lsn end : ends) mark(model_.written.at(end).page, end);
  }

  void checkpoint() {
    const Lsn goal = log_->flushed().get();
    for (std::size_t page = 0; page < kPages; ++page) {
      const Lsn before = std::exchange(model_.durable[page], model_.current[page]);
      if (before != Lsn() && before != model_.current[page]) kept().note_unneeded(1);
    }
    must("a checkpoint", control_->update([&](ControlState& state) { state.redo = goal; }));
  }

  // As repairs do.
  void reshape_log() {
    const Lsn redo = control_->state().redo;
    const bool closed = dice().one_in(2);
    if (closed) log_.reset();
    check_all();
    if (dice().one_in(2)) {
      const std::uint64_t distance = dice().below(dice().one_in(2) ? 5000 : 3 * kMiB);
      const bool back = dice().one_in(2);
      const Lsn start = back ? Lsn(redo.bytes_since(Lsn(distance))) : redo + distance;
      count(back ? "restarts back" : "restarts ahead");
      for (Lsn& version : model_.durable) version = version > std::min(start, redo) ? Lsn() : version;
      model_.current = model_.durable;
      // Only then may files lie past the log's start.
      if (back)
        must("a resync",
             control_->update([](ControlState& state) { state.condition = Condition::kResyncing; }));
      const History history = control_->state().history.branch({++model_.timelines, dice().bits()}, start);
      must("a restart",
           closed ? Log::restart_closed(*control_, start, history) : log_->restart_at(start, history));
    } else if (closed) {
      must("giving log up", control_->update([&](ControlState& state) { state.log_start = redo; }));
    }
    check_all();
    if (closed) open_log();
  }

  void check_all() { check(0, kPages); }
  void check(std::size_t first, std::size_t pages) {
    std::vector<Lsn> ends;
    for (std::size_t page = first; page < std::min(first + pages, kPages); ++page) {
      if (model_.current[page] != Lsn()) ends.push_back(model_.current[page]);
    }
    std::set<Lsn> missing(ends.begin(), ends.end());
    must("a read", kept().read(ends, Urgency::kMiss, [&](std::size_t index, const Record& record) {
      if (record.edits != model_.written.at(ends[index]).bytes() || missing.erase(ends[index]) != 1)
        broken("reads right", "the record that ends at {}", ends[index]);
    }));
    for (const Lsn end : missing) {
      const std::size_t page = model_.written.at(end).page;
      if (model_.damaged.contains(end)) {
        count("damage noticed");
      } else if (model_.current[page] == end || model_.durable[page] == end) {
        broken("keeps what is needed", "the record that ends at {}; the log starts at {}", end,
               control_->state().log_start);
      }
    }
  }

  void check_that_space_comes_back() {
    for (const std::size_t left : {kPages, kPages / 2, std::size_t{0}}) {
      std::ranges::fill(std::span(model_.current).subspan(left), Lsn());
      checkpoint();
      // These packs are tiny, so their indexes count.
      const auto within_budget = [&] {
        const KeptStatistics now = kept().statistics();
        return now.disk_bytes <= left * 13 * kKiB + (left == 0 ? 0 : now.files * 40 * kKiB);
      };
      if (!eventually(60s, within_budget))
        broken("gives space back", "{} bytes for {} records", kept().statistics().disk_bytes, left);
      check_all();
    }
  }

  Model& model_;
  std::unique_ptr<Control> control_;
  std::unique_ptr<Log> log_;
};

class Director {
 public:
  explicit Director(bool damages) : damages_(damages) {
    const std::uint64_t smallest = 4 * kKiB << dice().below(7);
    model_.options = {.buffer_bytes = 0,
                      .smallest_segment_bytes = smallest,
                      .largest_segment_bytes = std::max(smallest, 128 * kKiB) << dice().below(5)};
    world().at_fault_point = [this](std::string_view name) -> Result<> {
      if (!name.starts_with("log.kept.") && !name.starts_with("log.restart.")) return {};
      count(name);
      if (name == aim_ && dice().one_in(3)) {
        strike_at_ = true_time() + dice().spread(1us, 2ms);
        alarm_.notify();
      }
      if (dice().one_in(4)) pass(dice().spread(10us, 20ms));
      return {};
    };
  }

  void play() {
    for (int round = 0; round < 12; ++round) {
      aim_ = dice().pick(kSteps);
      Process& process = start_node();
      for (strike_at_ = true_time() + dice().between(0s, 4s); true_time() < strike_at_;)
        alarm_.wait(world().scheduler, strike_at_);
      if (damages_ && dice().one_in(2)) {
        damage_a_file();
        pass(dice().between(0s, 1s));
      }
      if (dice().one_in(3)) {
        world().scheduler.end(process, false);
      } else {
        world().cut_power(machine_, true_time());
      }
      remember_files();
      disk_.capacity = dice().one_in(4) ? disk_.volume.used_bytes() + dice().below(4) * dice().below(2 * kMiB)
                                        : kLargeDisk;
    }
    disk_.capacity = kLargeDisk;
    model_.phase = Model::Phase::kCalm;
    start_node();
    pass(10min);
    broken("ends", "the last process is stuck");
  }

 private:
  Process& start_node() {
    Process& process = world().start_process(machine_);
    world().scheduler.start(process, "node", [this] { Node(model_).live(); });
    return process;
  }

  [[nodiscard]] std::shared_ptr<simulated::Entry> log_folder() const {
    const auto folder = disk_.volume.find(Path(kFolder) / "log");
    return folder ? folder : std::make_shared<simulated::Entry>();
  }

  void remember_files() {
    for (const auto& [name, file] : log_folder()->names) older_.emplace(file, file->contents);
  }

  void damage_a_file() {
    const auto folder = log_folder();
    if (folder->names.empty()) return;
    const auto [name, entry] = dice().pick(folder->names);
    const std::optional<RecordFile> file = RecordFile::parse_kept(name);
    if (!file) return;
    tell("damage to {}", name);
    for (const auto& [end, value] : model_.written) {
      if (end > file->start && end < file->end + record_bytes(0, value.size)) model_.damaged.insert(end);
    }
    const std::uint64_t block = dice().below(dice().one_in(2) ? 4 : file->bytes / kDirectAlignment);
    const bool has_block = block < entry->contents.size() / kDirectAlignment;
    switch (dice().below(has_block ? 5 : 3)) {
      case 0:
        disk_.volume.move(entry, {folder, name}, {});
        break;
      case 1:
        entry->contents = older_[entry];
        break;
      case 2:
        entry->contents.resize(block * kDirectAlignment);
        break;
      case 3:  // A lost write.
        entry->contents.set_block(block, older_[entry].block(block));
        break;
      default:  // A write that was meant for another file.
        entry->contents.set_block(block, dice().pick(folder->names).second->contents.block(block));
    }
    entry->durable_contents = entry->contents;
  }

  const bool damages_;
  Model model_;
  Machine& machine_ = world().add_machine("node", "127.0.1.1");
  simulated::Disk& disk_ = *machine_.mounts.at("node").disk;
  std::map<std::shared_ptr<simulated::Entry>, simulated::Contents> older_;
  std::string_view aim_;
  Time strike_at_{};
  simulated::Signal alarm_;
};

// Gives how often each thing happened.
std::map<std::string, std::uint64_t> run_seeds(bool damages) {
  const auto play = [damages] {
    divert_reports(
        [](Severity, std::string_view event, std::string_view text) { tell("{}: {}", event, text); });
    direct([damages] { Director(damages).play(); });
  };
  const Runs runs{.count = TIDELINE_ASAN || TIDELINE_TSAN ? 6U : 40U,
                  .jobs = std::min<std::size_t>(cpu_count(), 4),
                  .play = play};
  std::map<std::string, std::uint64_t> counts;
  runs.run([&](const Verdict& verdict) {
    EXPECT_EQ(verdict.rule, "") << verdict.detail << ", with seed " << verdict.seed;
    for (const auto& [what, times] : verdict.counts) counts[what] += times;
    return true;
  });
  return counts;
}

TEST(KeptLog, LosesNothingToCrashesRestartsOrAFullDisk) {
  auto counts = run_seeds(false);
  for (const char* event : {"log.kept.before_install", "restarts back", "restarts ahead"})
    EXPECT_GT(counts[event], 0) << event;
}

TEST(KeptLog, LosesOnlyWhatADamagedFileHeld) { EXPECT_GT(run_seeds(true)["damage noticed"], 0); }

}  // namespace
}  // namespace tideline::simulation
