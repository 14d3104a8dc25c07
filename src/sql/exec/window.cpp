#include "sql/exec/window.h"

#include "sql/expr/aggregate.h"
#include "sql/expr/function.h"
#include "sql/spill/sorter.h"

namespace tideline::sql {
namespace {

// For a frame that ends at the current row.
class RunningAggregate : public Operator {
 public:
  RunningAggregate(Slots& slots, OperatorPtr input, Window window)
      : Operator(slots, std::move(input)),
        window_(std::move(window)),
        accumulator_(make_accumulator(*window_.aggregate)) {}

  void open() override {
    accumulator_->reset();
    input().open();
  }

  bool next() override {
    if (!input().next()) return false;
    accumulate_row();
    slots()[window_.slot] = result();
    return true;
  }

 protected:
  [[nodiscard]] const Window& window() const { return window_; }

  void accumulate_row() {
    partition_.swap(previous_partition_);
    partition_.clear();
    append_keys(slots(), std::span(window_.keys).first(window_.partition_keys), partition_);
    if (partition_ != previous_partition_) accumulator_->reset();
    arena_.reset();
    const ExprPtr& filter = window_.aggregate->filter;
    if (filter && !slots().evaluate(*filter).is_true()) return;
    arguments_.clear();
    for (const ExprPtr& argument : window_.aggregate->args)
      arguments_.push_back(slots().evaluate(*argument, arena_));
    accumulator_->add(arguments_, runtime());
    execution().charge_buffer(charged_, accumulator_->outside_bytes());
  }

  Value result() { return accumulator_->result(arena_); }

 private:
  Window window_;
  std::unique_ptr<Accumulator> accumulator_;
  std::size_t charged_ = 0;
  Bytes partition_;
  Bytes previous_partition_;
  std::vector<Value> arguments_;
  Arena arena_{memory()};
};

// For one that ends later. The rows that share a frame are kept, on disk if need be, until it is complete.
class BufferedAggregate final : public RunningAggregate {
 public:
  BufferedAggregate(Slots& slots, OperatorPtr input, Window window, SlotList kept)
      : RunningAggregate(slots, std::move(input), std::move(window)),
        kept_(std::move(kept)),
        rows_(workspace(), overseer()) {}

  void open() override {
    RunningAggregate::open();
    read_ahead();
    gather_frame();
  }

  bool next() override {
    tick();
    while (!rows_.next()) {
      if (!has_row_ahead_) return false;
      // A second frame means keys, and so a sort below. It, and any window between, fill their slots anew for
      // each row.
      slots().restore(kept_, row_ahead_);
      gather_frame();
    }
    slots().restore(kept_, rows_.record().payload);
    slots()[window().slot] = result_;
    return true;
  }

  void close() noexcept override {
    rows_.reset();
    Operator::close();
  }

 private:
  void read_ahead() {
    has_row_ahead_ = input().next();
    if (!has_row_ahead_) return;
    const bool by_peers = window().end == Window::FrameEnd::kLastPeer;
    key_ahead_.clear();
    append_keys(slots(),
                std::span(window().keys).first(by_peers ? window().keys.size() : window().partition_keys),
                key_ahead_);
    row_ahead_.clear();
    slots().save(kept_, row_ahead_);
  }

  // The slots hold its first row.
  void gather_frame() {
    rows_.reset();
    frame_key_ = key_ahead_;
    for (std::uint64_t number = 0; has_row_ahead_ && key_ahead_ == frame_key_; ++number, read_ahead()) {
      accumulate_row();
      rows_.add(bytes_of(std::byteswap(number)), row_ahead_);
    }
    rows_.finish();
    result_ = result();
  }

  SlotList kept_;
  Sorter rows_;
  bool has_row_ahead_ = false;
  Bytes row_ahead_;
  Bytes key_ahead_;
  Bytes frame_key_;
  Value result_;
};

}  // namespace

ExprPtr row_count() {
  return finish(
      {.kind = ExprKind::kAggregate, .type = TypeId::kInt8, .function = &resolve_function("count", {}, -1)});
}

OperatorPtr make_window(Slots& slots, OperatorPtr input, Window window, SlotList kept) {
  if (window.end == Window::FrameEnd::kOther)
    return make_partition_window(slots, std::move(input), std::move(window), std::move(kept));
  if (window.end == Window::FrameEnd::kThisRow)
    return std::make_unique<RunningAggregate>(slots, std::move(input), std::move(window));
  return std::make_unique<BufferedAggregate>(slots, std::move(input), std::move(window), std::move(kept));
}

OperatorPtr make_row_numbers(Slots& slots, OperatorPtr input, std::vector<SortKey> partition, Slot number) {
  const std::size_t keys = partition.size();
  return make_window(slots, std::move(input), {number, std::move(partition), keys, row_count()}, {});
}

}  // namespace tideline::sql
