#include "sql/exec/gather.h"

#include <deque>
#include <mutex>

#include "runtime/spare_task.h"
#include "runtime/sync.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMaxHelpers = 6;
constexpr std::size_t kMaxHelpersOfWriter = 2;  // More would only wait for it.
// Short stretches keep all helpers busy. Long ones share the reads of old row versions.
constexpr std::size_t kFewestLeaves = 64;
constexpr std::size_t kMostLeaves = 4096;
constexpr std::size_t kStretchesPerHelper = 2;  // That have been started but not yet read.
constexpr std::size_t kChunksPerStretch = 4;    // Likewise.
constexpr std::size_t kChunkRows = 4096;
constexpr std::size_t kChunkBytes = 256 * kKiB;

struct Chunk {
  explicit Chunk(MemoryAccount* account = nullptr) : arena(account) {}

  std::size_t rows = 0;
  std::vector<Value> values;
  Arena arena;
  Lsn dependency;  // What its helper had seen by then (I7).
};

// A range of the driver's keys, and the rows that it has given so far.
struct Stretch {
  const Table* table = nullptr;
  Bytes from;
  Bytes until;
  std::deque<Chunk> chunks;
  bool finished = false;
  std::exception_ptr failure;
};

// One thread's copy of the operators, reading with the statement's snapshot.
struct Helper {
  explicit Helper(Slots& original)
      : transaction(original.execution.runtime().services.database),
        execution(original.execution, transaction),
        slots(execution) {
    execution.snapshot = transaction.share(original.execution.transaction(), original.execution.snapshot);
    execution.parameters = original.execution.parameters;
    slots.add(original.size());
    slots.start(original.context().outer);
  }

  txn::Transaction transaction;
  Execution execution;
  Slots slots;
  OperatorPtr root;
  TableScan* driver = nullptr;
  Task thread;
};

// Hands out stretches in key order, and gives back their rows in that order.
class Team {
 public:
  Team(HelperTokens tokens, const SlotList& kept, const TableScan& driver, TreeId tree, txn::KeyRange rest)
      : tokens_(std::move(tokens)),
        kept_(kept),
        start_of_range_(driver.start_of_range()),
        table_(&driver.table()),
        later_leaves_(driver.later_leaves().begin(), driver.later_leaves().end()),
        tree_(tree),
        from_(rest.from),
        until_(rest.until.value_or("")) {}
  Team(const Team&) = delete;
  Team& operator=(const Team&) = delete;
  ~Team() {
    {
      const std::scoped_lock lock(mutex_);
      stopped_ = true;
    }
    room_.notify_all();
    for (const auto& helper : helpers_) helper->transaction.cancel();
    helpers_.clear();
  }

  // False if the operators cannot be copied, at least not yet, or there is no thread.
  bool start(Slots& slots, const Operator& root, const TableScan& driver) {
    adapt_stretches_to(driver);
    while (helpers_.size() < tokens_.count()) {
      Helper& helper = *helpers_.emplace_back(std::make_unique<Helper>(slots));
      Copying copying{helper.slots, &driver};
      helper.root = root.copy(copying);
      helper.driver = copying.driver_copy;
      if (!helper.root) return false;
    }
    for (const auto& helper : helpers_) {
      auto thread =
          start_spare_task("sql-helper", [this, &helper = *helper](const std::stop_token&) { work(helper); });
      if (!thread) break;
      helper->thread = *std::move(thread);
    }
    return helpers_[0]->thread.joinable();
  }

  // A cancel or a timeout reaches the caller through the helpers, which fail with it.
  bool next(Chunk& chunk) {
    std::unique_lock lock(mutex_);
    for (;; stretches_.pop_front(), room_.notify_all()) {
      rows_.wait(lock, [&] {
        return stretches_.empty() ? from_ >= until_
                                  : stretches_.front().finished || !stretches_.front().chunks.empty();
      });
      if (stretches_.empty()) return false;
      Stretch& first = stretches_.front();
      if (!first.chunks.empty()) {
        if (first.chunks.size() == kChunksPerStretch) room_.notify_all();
        chunk = std::move(first.chunks.front());
        first.chunks.pop_front();
        return true;
      }
      if (first.failure) std::rethrow_exception(first.failure);
    }
  }

 private:
  void adapt_stretches_to(const TableScan& scan) {
    leaves_per_stretch_ =
        scan.met_versions_on_disk() ? kMostLeaves : std::max(leaves_per_stretch_ / 2, kFewestLeaves);
  }

  void work(Helper& helper) {
    helper.execution.mark_stack();
    while (Stretch* stretch = take_stretch(helper)) {
      Chunk chunk(helper.execution.memory());
      std::exception_ptr failure;
      try {
        read(helper, *stretch, chunk);
      } catch (...) {
        failure = std::current_exception();
      }
      deliver(helper, *stretch, chunk);
      const std::scoped_lock lock(mutex_);
      adapt_stretches_to(*helper.driver);
      stretch->failure = failure;
      stretch->finished = true;
      rows_.notify_one();
    }
  }

  Stretch* take_stretch(Helper& helper) {
    std::unique_lock lock(mutex_);
    room_.wait(lock, [&] { return stopped_ || stretches_.size() < kStretchesPerHelper * tokens_.count(); });
    if (stopped_ || from_ >= until_) return nullptr;
    // If this fails, so will reading the rest, which reports it.
    const auto end = helper.transaction.key_after(tree_, from_, leaves_per_stretch_).value_or(std::nullopt);
    Stretch& stretch = stretches_.emplace_back();
    stretch.until = std::min(end.value_or(until_), until_);
    stretch.from = std::exchange(from_, stretch.until);
    stretch.table = table_;
    if (from_ >= until_ && !later_leaves_.empty()) {
      table_ = later_leaves_.front();
      later_leaves_.pop_front();
      tree_ = helper.driver->tree_in(*table_);
      from_ = start_of_range_;
    }
    return &stretch;
  }

  void read(Helper& helper, Stretch& stretch, Chunk& chunk) {
    helper.execution.runtime().check_interrupts();
    helper.driver->turn_to(*stretch.table);
    helper.driver->confine({stretch.from, stretch.until});
    for (helper.root->open(); helper.root->next();) {
      if (chunk.rows++ == 0)
        chunk.values.reserve(std::min(kChunkRows * kept_.size(), kChunkBytes / sizeof(Value)));
      for (const Slot slot : kept_) chunk.values.push_back(helper.slots[slot].copy_to(chunk.arena));
      if (chunk.rows == kChunkRows ||
          chunk.values.size() * sizeof(Value) + chunk.arena.reserved_bytes() > kChunkBytes) {
        deliver(helper, stretch, chunk);
      }
    }
  }

  void deliver(const Helper& helper, Stretch& stretch, Chunk& chunk) {
    chunk.dependency = helper.transaction.dependency();
    std::unique_lock lock(mutex_);
    room_.wait(lock, [&] { return stopped_ || stretch.chunks.size() < kChunksPerStretch; });
    if (!stopped_) stretch.chunks.push_back(std::move(chunk));
    chunk = Chunk(helper.execution.memory());
    if (&stretch == &stretches_.front()) rows_.notify_one();
  }

  HelperTokens tokens_;
  const SlotList& kept_;
  Bytes start_of_range_;

  Mutex mutex_;  // Guards the next nine.
  const Table* table_;
  std::deque<const Table*> later_leaves_;
  TreeId tree_;
  Bytes from_;  // What is left to hand out.
  Bytes until_;
  std::size_t leaves_per_stretch_ = kFewestLeaves;
  std::deque<Stretch> stretches_;
  bool stopped_ = false;
  CondVar rows_;
  CondVar room_;

  std::vector<std::unique_ptr<Helper>> helpers_;
};

class Gather final : public Operator {
 public:
  Gather(Slots& slots, OperatorPtr input, TableScan& driver, SlotList kept, std::uint64_t after_writes)
      : Operator(slots, std::move(input)),
        driver_(driver),
        kept_(std::move(kept)),
        after_writes_(after_writes) {
    driver.offer_rest_to([this](TreeId tree, txn::KeyRange rest) { return take_over(tree, rest); });
  }

  void open() override {
    dismiss();
    input().open();
    input_has_more_ = true;
  }

  bool next() override {
    // The input may still give some rows after helpers have taken over the rest.
    input_has_more_ = input_has_more_ && input().next();
    if (input_has_more_) return true;
    while (rows_left_ == 0) {
      if (!team_ || !team_->next(chunk_)) {
        dismiss();
        return false;
      }
      execution().transaction().depend_on(chunk_.dependency);
      rows_left_ = chunk_.rows;
      next_value_ = chunk_.values.data();
    }
    tick();
    --rows_left_;
    for (const Slot slot : kept_) slots()[slot] = *next_value_++;
    return true;
  }

  void close() noexcept override {
    dismiss();
    Operator::close();
  }

 private:
  bool take_over(TreeId tree, txn::KeyRange rest) {
    if (execution().is_volatile || execution().runs_statements) return false;
    const bool writes = !execution().write_action.empty();
    if (writes && execution().rows_written < after_writes_) return false;
    HelperTokens tokens(workspace(), writes ? kMaxHelpersOfWriter : kMaxHelpers);
    if (tokens.count() == 0) return false;
    team_ = std::make_unique<Team>(std::move(tokens), kept_, driver_, tree, rest);
    if (!team_->start(slots(), input(), driver_)) team_.reset();
    return team_ != nullptr;
  }

  void dismiss() noexcept {
    if (!team_) return;
    team_.reset();
    chunk_ = Chunk();
    rows_left_ = 0;
  }

  TableScan& driver_;
  SlotList kept_;
  std::uint64_t after_writes_;
  bool input_has_more_ = false;
  std::unique_ptr<Team> team_;
  Chunk chunk_;
  std::size_t rows_left_ = 0;
  const Value* next_value_ = nullptr;
};

}  // namespace

OperatorPtr make_gather(Slots& slots, OperatorPtr input, TableScan* driver, SlotList kept,
                        std::uint64_t after_writes) {
  if (driver == nullptr) return input;
  return std::make_unique<Gather>(slots, std::move(input), *driver, std::move(kept), after_writes);
}

}  // namespace tideline::sql
