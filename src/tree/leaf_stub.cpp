#include "tree/leaf_stub.h"

#include <boost/container/small_vector.hpp>
#include <ranges>

#include "pages/body_check.h"
#include "pages/pending.h"

namespace tideline {
namespace {

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
constexpr std::size_t kCountAt = offsetof(NodeHeader, count);
// A filter of bits has a byte for each key, and for so many to come. It then errs for one key in forty.
constexpr std::size_t kSpareKeys = 4;
constexpr unsigned kProbes = 5;
// A *tail* is a hash of all but the last byte of some keys, and the highest last byte among them. Keys that
// count up under one owner, as an account's entries do, share one, and it never errs for the next of them.
struct [[gnu::packed]] Tail {
  std::uint16_t hash;
  std::uint8_t highest;
};

// What precedes the filter.
struct [[gnu::packed]] Shape {
  std::uint32_t tree_serial;
  std::uint16_t count;
  std::uint16_t lowest_cell;
  // The used bytes of the two words in which the gap begins and ends. Slots end at an even offset.
  std::array<char, kWordBytes - 2> before_gap;
  std::array<char, kWordBytes - 1> after_gap;
  bool has_tails;

  [[nodiscard]] std::size_t gap_start() const { return TreeNode::slot_offset(kFenceSlots + count); }
  [[nodiscard]] std::size_t room() const { return lowest_cell - gap_start(); }
  [[nodiscard]] std::size_t bytes_before() const { return gap_start() % kWordBytes; }
  [[nodiscard]] std::size_t bytes_after() const {
    return (kWordBytes - lowest_cell % kWordBytes) % kWordBytes;
  }
  // Whether an entry of the usual size fits.
  [[nodiscard]] bool is_of_use() const {
    return count > 0 && room() >= (kPageBodyBytes - room()) / (count + 1);
  }
};
constexpr std::size_t kMostFilterBytes = Stub::kMostContentBytes - sizeof(Shape);

Shape shape_in(const Stub& stub) { return load<Shape>(stub.content.data()); }

// It reads the header and the two words, so the rest of the body may be unknown.
Shape shape_of(const char* body, std::size_t lowest_cell, bool has_tails) {
  const NodeHeader header = TreeNode(body).header();
  Shape shape{header.tree_serial, header.count, static_cast<std::uint16_t>(lowest_cell), {}, {}, has_tails};
  std::copy_n(body + shape.gap_start() - shape.bytes_before(), shape.bytes_before(), shape.before_gap.data());
  std::copy_n(body + lowest_cell, shape.bytes_after(), shape.after_gap.data());
  return shape;
}

bool is_zeros(ByteView bytes) {
  return bytes.empty() ||
         (bytes[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

// Empty unless the body is a leaf whose gap is zeros.
std::optional<Shape> plain_shape_of(const char* body) {
  const TreeNode leaf(body);
  if (kind_of(body) != PageKind::kNode || leaf.level() != 0 || leaf.count() > kMaxEntries)
    return std::nullopt;
  const std::size_t start = TreeNode::slot_offset(kFenceSlots + leaf.count());
  const std::size_t lowest = leaf.lowest_cell();
  if (lowest < start || !is_zeros({body + start, lowest - start})) return std::nullopt;
  return shape_of(body, lowest, false);
}

template <class Visit>
bool for_each_bit(std::size_t filter_bytes, std::uint16_t digest, Visit visit) {
  std::uint64_t hash = (digest + 1ULL) * 0x9E3779B97F4A7C15;
  for (unsigned probe = 0; probe < kProbes; ++probe) {
    hash = (hash ^ hash >> 29) * 0xBF58476D1CE4E5B9;
    const std::size_t bit = (hash >> 32) * filter_bytes * 8 >> 32;
    if (!visit(sizeof(Shape) + bit / 8, static_cast<char>(1U << bit % 8))) return false;
  }
  return true;
}

void add_bits(Stub& stub, std::uint16_t digest) {
  for_each_bit(stub.size - sizeof(Shape), digest, [&](std::size_t at, char bit) {
    stub.content[at] = static_cast<char>(stub.content[at] | bit);
    return true;
  });
}

Tail tail_of(ByteView key) {
  if (key.empty()) return {};
  return {leaf_digest(key.substr(0, key.size() - 1)), static_cast<std::uint8_t>(key.back())};
}

// Its place in the content, or the stub's size. From the end, since neighbours often share one.
std::size_t find_tail(const Stub& stub, std::uint16_t hash) {
  for (std::size_t end = stub.size; end > sizeof(Shape); end -= sizeof(Tail)) {
    if (load<Tail>(stub.content.data() + end - sizeof(Tail)).hash == hash) return end - sizeof(Tail);
  }
  return stub.size;
}

bool add_tail(Stub& stub, ByteView key, std::size_t most_bytes) {
  Tail tail = tail_of(key);
  const std::size_t at = find_tail(stub, tail.hash);
  if (at < stub.size) {
    tail.highest = std::max(tail.highest, load<Tail>(stub.content.data() + at).highest);
  } else if ((stub.size += sizeof(Tail)) > sizeof(Shape) + most_bytes) {
    return false;
  }
  store(stub.content.data() + at, tail);
  return true;
}

// False if they would take more room than bits, or if the keys do not count up, so that new ones would lie
// below the highest.
bool make_tails(TreeNode leaf, Stub& stub, std::size_t most_bytes) {
  constexpr std::size_t kTrialKeys = 8;  // If no two of them share a tail, the other cells are not visited.
  stub.size = sizeof(Shape);
  for (std::size_t index = 0; index < leaf.count(); ++index) {
    const std::size_t limit = index < kTrialKeys ? (kTrialKeys - 1) * sizeof(Tail) : most_bytes;
    if (!add_tail(stub, leaf.key(index), std::min(limit, most_bytes))) return false;
  }
  std::size_t covered = 0;
  for (std::size_t at = sizeof(Shape); at < stub.size; at += sizeof(Tail))
    covered += load<Tail>(stub.content.data() + at).highest;
  return covered <= 2 * leaf.count() + UINT8_MAX;  // The first owner may have begun in another leaf.
}

// The leaf as far as its stub knows it: the header, the gap, and the words at its edges.
class Sketch {
 public:
  explicit Sketch(const Stub& stub)
      : shape_(shape_in(stub)), check_(stub.body_check) {  // NOLINT(*-member-init)
    state_body_crc(page_.data(), stub.body_crc);
    store(body(), NodeHeader{.count = shape_.count, .tree_serial = shape_.tree_serial});
    const std::size_t start = shape_.gap_start();
    std::copy_n(shape_.before_gap.data(), shape_.bytes_before(), body() + start - shape_.bytes_before());
    std::memset(body() + start, 0, shape_.room());
    std::copy_n(shape_.after_gap.data(), shape_.bytes_after(), body() + shape_.lowest_cell);
  }

  // False unless the edit appends entries, with their cells side by side below the lowest.
  [[nodiscard]] bool apply(const Edit& edit) {
    bool known = true;
    std::size_t slots_reach = shape_.gap_start();
    boost::container::small_vector<std::pair<std::size_t, std::size_t>, 8> written;
    const bool well_formed = for_each_run(edit, [&](std::size_t offset, ByteView bytes) {
      const std::size_t end = offset + bytes.size();
      const bool in_count = offset >= kCountAt && end <= kCountAt + sizeof shape_.count;
      known = known && (bytes.empty() || in_count || (offset >= slots_reach && end <= shape_.lowest_cell));
      if (!known || bytes.empty()) return;
      check_ -= body_check_share(page_.data(), offset, end);
      patch_body(page_.data(), offset, bytes);
      check_ += body_check_share(page_.data(), offset, end);
      if (!in_count) written.emplace_back(offset, end);
    });
    const std::size_t count = leaf().count();
    slots_reach = TreeNode::slot_offset(kFenceSlots + count);
    if (!well_formed || !known || count <= shape_.count || slots_reach > shape_.lowest_cell) return false;
    lowest_cell_ = shape_.lowest_cell;
    for (std::size_t index = shape_.count; index < count; ++index) {
      const Slot slot = leaf().slot(kFenceSlots + index);
      if (slot.offset < slots_reach || slot.offset + slot.size != lowest_cell_ ||
          slot.size < sizeof slot.size || sizeof slot.size + leaf().key(index).size() > slot.size)
        return false;
      lowest_cell_ = slot.offset;
    }
    return std::ranges::all_of(written, [&](const auto& run) {
      const std::size_t from = std::max(run.first, slots_reach);
      const std::size_t to = std::min(run.second, lowest_cell_);
      return from >= to || is_zeros({body() + from, to - from});
    });
  }

  // After apply(). The checksums are set even if the stub is of no use, for which it gives false.
  [[nodiscard]] bool update(Stub& stub) {
    stub.body_crc = stated_body_crc(page_.data());
    stub.body_check = check_;
    const Shape next = shape_of(body(), lowest_cell_, shape_.has_tails);
    store(stub.content.data(), next);
    for (std::size_t index = shape_.count; index < next.count; ++index) {
      if (!next.has_tails) {
        add_bits(stub, leaf().slot(kFenceSlots + index).digest);
      } else if (!add_tail(stub, leaf().key(index), kMostFilterBytes)) {
        return false;
      }
    }
    return next.is_of_use();
  }

 private:
  [[nodiscard]] char* body() { return page_body(page_.data()); }
  [[nodiscard]] TreeNode leaf() { return TreeNode(body()); }

  const Shape shape_;
  std::uint32_t check_;
  std::size_t lowest_cell_ = 0;
  alignas(kWordBytes) std::array<char, kPageBytes> page_;
};

class LeafStubRules final : public StubRules {
 public:
  // Runs are in the order of their offsets, so one that changes the count comes first.
  [[nodiscard]] bool calls_for_stub(const Edit& edit) const override {
    return !edit.clears && has_body_check(edit) &&
           Decoder(edit.runs.substr(kBodyCheckBytes)).get<std::uint16_t>() == kCountAt;
  }

  [[nodiscard]] bool describe(const char* body, Stub& stub) const override {
    std::optional<Shape> shape = plain_shape_of(body);
    if (!shape || !shape->is_of_use()) return false;
    const TreeNode leaf(body);
    const std::size_t filter_bytes = std::min(leaf.count() + kSpareKeys, kMostFilterBytes);
    shape->has_tails = make_tails(leaf, stub, filter_bytes);
    store(stub.content.data(), *shape);
    if (shape->has_tails) return true;
    stub.size = sizeof(Shape) + filter_bytes;
    std::memset(stub.content.data() + sizeof(Shape), 0, filter_bytes);
    for (std::size_t index = 0; index < leaf.count(); ++index)
      add_bits(stub, leaf.slot(kFenceSlots + index).digest);
    return true;
  }

  [[nodiscard]] bool is_worn(const Stub& stub) const override {
    const Shape shape = shape_in(stub);
    const std::size_t filter_bytes = stub.size - sizeof(Shape);
    return shape.has_tails ? filter_bytes > shape.count + kSpareKeys
                           : shape.count > filter_bytes + kSpareKeys;
  }

  [[nodiscard]] bool advance(Stub& stub, const Edit& edit) const override {
    Sketch sketch(stub);
    return sketch.apply(edit) && sketch.update(stub);
  }

  [[nodiscard]] bool is_true_of(const char* body, const Stub& stub) const override {
    std::optional<Shape> shape = plain_shape_of(body);
    if (!shape) return false;
    shape->has_tails = shape_in(stub).has_tails;
    const auto is_in_filter = [&](std::size_t index) {
      return LeafStub(stub).may_hold(TreeNode(body).key(index));
    };
    return stub.view().starts_with(bytes_of(*shape)) &&
           std::ranges::all_of(std::views::iota(std::size_t{0}, std::size_t{shape->count}), is_in_filter);
  }
};

}  // namespace

const StubRules& leaf_stub_rules() {
  static const LeafStubRules rules;
  return rules;
}

bool LeafStub::belongs_to(TreeId tree) const { return shape_in(stub_).tree_serial == serial_of(tree); }

bool LeafStub::has_room(std::size_t entry_bytes) const { return entry_bytes <= shape_in(stub_).room(); }

bool LeafStub::may_hold(ByteView key) const {
  if (!shape_in(stub_).has_tails) {
    return for_each_bit(stub_.size - sizeof(Shape), leaf_digest(key),
                        [&](std::size_t at, char bit) { return (stub_.content[at] & bit) != 0; });
  }
  const Tail tail = tail_of(key);
  const std::size_t at = find_tail(stub_, tail.hash);
  return at < stub_.size && tail.highest <= load<Tail>(stub_.content.data() + at).highest;
}

LeafStub::Insertion LeafStub::insert(PageId leaf, Stub& stub, ByteView key, ByteView value, Bytes& runs) {
  const Shape shape = shape_in(stub);
  const auto key_size = static_cast<std::uint16_t>(key.size());
  const auto cell_size = static_cast<std::uint16_t>(sizeof key_size + key.size() + value.size());
  const Slot slot{static_cast<std::uint16_t>(shape.lowest_cell - cell_size), cell_size, leaf_digest(key)};
  runs.clear();
  Encoder out(runs);
  put_body_check(out, 0);
  put_run(out, kCountAt, bytes_of(static_cast<std::uint16_t>(shape.count + 1)));
  put_run(out, shape.gap_start(), bytes_of(slot));
  out.put(slot.offset).put_varint(cell_size).put(key_size).put_raw(key).put_raw(value);

  Sketch sketch(stub);
  CHECK(sketch.apply({leaf, 0, false, runs}));
  const bool leaves_use = sketch.update(stub);
  Bytes check;
  Encoder check_out(check);
  put_body_check(check_out, stub.body_check);
  std::ranges::copy(check, runs.begin());
  return {{leaf, stub.body_crc, false, runs}, leaves_use};
}

// Whatever an edit was for, the last run that touches a byte has the byte's present value.
std::optional<ByteView> LeafStub::find_in(ByteView pending_edits, ByteView key) const {
  boost::container::small_vector<std::pair<std::size_t, ByteView>, 64> runs;
  for_each_copied(pending_edits, [&](const Edit& edit, Lsn) {
    if (edit.clears) runs.clear();
    for_each_run(edit, [&](std::size_t offset, ByteView bytes) {
      if (!bytes.empty()) runs.emplace_back(offset, bytes);
    });
  });
  const auto bytes_at = [&](std::size_t start, std::size_t size) -> ByteView {
    for (const auto& [offset, bytes] : runs | std::views::reverse) {
      if (offset >= start + size || offset + bytes.size() <= start) continue;
      return offset <= start && start + size <= offset + bytes.size() ? bytes.substr(start - offset, size)
                                                                      : "";
    }
    return {};
  };
  for (std::size_t index = shape_in(stub_).count; index-- > 0;) {
    const ByteView slot_bytes = bytes_at(TreeNode::slot_offset(kFenceSlots + index), sizeof(Slot));
    if (slot_bytes.empty()) break;
    const auto slot = load<Slot>(slot_bytes.data());
    if (slot.digest != leaf_digest(key)) continue;
    const ByteView cell = bytes_at(slot.offset, slot.size);
    constexpr std::size_t kKeyAt = sizeof(std::uint16_t);
    if (!cell.empty() && cell.substr(kKeyAt, load<std::uint16_t>(cell.data())) == key)
      return cell.substr(kKeyAt + key.size());
  }
  return std::nullopt;
}

bool wastes_stub(TreeNode leaf) {
  constexpr std::size_t kLeastEntriesGained = 8;
  const std::size_t used = leaf.used_bytes();
  const std::size_t free = kPageBodyBytes - used;
  if (leaf.count() == 0 || free < kLeastEntriesGained * used / leaf.count()) return false;
  return leaf.lowest_cell() - TreeNode::slot_offset(kFenceSlots + leaf.count()) < free / 4;
}

}  // namespace tideline
