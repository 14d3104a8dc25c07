#include "sql/exec/merge_scan.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMostIdleReaders = 16;

class MergeScan final : public Operator {
 public:
  MergeScan(Slots& slots, MergePlan plan)
      : Operator(slots), plan_(std::move(plan)), pruner_(slots, plan_.pruning) {
    const TableSlots& source = plan_.source;
    for (Slot column = 0; column < source.wanted.size(); ++column) {
      if (source.wanted[column]) filled_.push_back(source.first + column);
    }
    filled_.push_back(source.leaf_slot());
    if (source.key) filled_.push_back(*source.key);
  }

  void open() override {
    waiting_.clear();
    last_ = nullptr;
    std::size_t opened = 0;
    for (const Table* leaf : pruner_.select()) {
      if (last_ != nullptr && last_->scan.next()) enqueue(*last_);
      last_ = &reader_for(*leaf, opened++);
      last_->scan.turn_to(*leaf);
      last_->scan.open();
    }
  }

  bool next() override {
    if (last_ != nullptr && last_->scan.next()) {
      if (waiting_.empty()) return true;
      enqueue(*last_);
    }
    if (waiting_.empty()) return false;
    std::ranges::pop_heap(waiting_, std::greater(), &Reader::key);
    last_ = waiting_.back();
    waiting_.pop_back();
    for (std::size_t i = 0; i < filled_.size(); ++i) slots()[filled_[i]] = last_->row[i];
    return true;
  }

  void close() noexcept override {
    if (readers_.size() > kMostIdleReaders) readers_.resize(kMostIdleReaders);
    for (const auto& reader : readers_) reader->scan.close();
    pruner_.close();
  }

 private:
  struct Reader {
    Reader(Slots& slots, const TableSlots& source, const std::pair<AccessPath, ExprPtr>& path)
        : scan(slots, source, path.first, path.second), memory(slots.execution.memory(), sizeof(Reader)) {}

    TableScan scan;
    MemoryCharge memory;
    std::vector<Value> row;
    Bytes key;
  };

  Reader& reader_for(const Table& leaf, std::size_t number) {
    if (number < readers_.size() && readers_[number]->scan.table().index_shape == leaf.index_shape)
      return *readers_[number];
    const auto fits = [&](const auto& path) { return path.first.table->index_shape == leaf.index_shape; };
    auto reader = std::make_unique<Reader>(slots(), plan_.source, *std::ranges::find_if(plan_.paths, fits));
    if (number == readers_.size()) readers_.emplace_back();
    return *(readers_[number] = std::move(reader));
  }

  void enqueue(Reader& reader) {
    reader.key.clear();
    append_keys(slots(), plan_.order, reader.key);
    reader.row.clear();
    for (const Slot slot : filled_) reader.row.push_back(slots()[slot]);
    waiting_.push_back(&reader);
    std::ranges::push_heap(waiting_, std::greater(), &Reader::key);
  }

  MergePlan plan_;
  PartitionPruner pruner_;
  SlotList filled_;
  std::vector<std::unique_ptr<Reader>> readers_;
  std::vector<Reader*> waiting_;  // A heap of those that hold a row.
  Reader* last_ = nullptr;        // It has yet to read its next.
};

}  // namespace

OperatorPtr make_merge_scan(Slots& slots, MergePlan plan) {
  return std::make_unique<MergeScan>(slots, std::move(plan));
}

}  // namespace tideline::sql
