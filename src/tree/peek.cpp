#include "tree/peek.h"

#include "base/cache_lines.h"
#include "runtime/sanitizers.h"
#include "tree/search.h"

namespace tideline {
namespace {

// The compiler must not read it again after it has been checked.
template <class Word>
Word load_once(const char* from) {
  Word word = load<Word>(from);
  asm volatile("" : "+r"(word));
  return word;
}

// An inner node whose bytes may be anything, and may change. It never reads outside its page.
class UnlatchedNode {
 public:
  explicit UnlatchedNode(const char* body)
      : body_(body), header_(std::bit_cast<NodeHeader>(load_once<std::uint64_t>(body))) {}

  // The others need this.
  [[nodiscard]] bool is_inner_node_of(TreeId tree) const {
    return header_.kind == PageKind::kNode && header_.tree_serial == serial_of(tree) && header_.level > 0 &&
           header_.count > 0 && header_.count <= kMaxEntries;
  }
  [[nodiscard]] unsigned level() const { return header_.level; }
  [[nodiscard]] std::size_t count() const { return header_.count; }
  [[nodiscard]] Slot slot(std::size_t number) const { return TreeNode(body_).slot(number); }
  [[nodiscard]] ByteView low() const { return cell(0); }
  [[nodiscard]] ByteView high() const { return cell(1); }
  [[nodiscard]] ByteView key(std::size_t index) const {
    const ByteView bytes = cell(kFenceSlots + index);
    return bytes.size() < kBesidesKey ? ByteView()
                                      : bytes.substr(sizeof(std::uint16_t), bytes.size() - kBesidesKey);
  }
  [[nodiscard]] PageNumber child(std::size_t index) const {
    const ByteView bytes = cell(kFenceSlots + index);
    return bytes.size() < kBesidesKey ? 0 : load_once<PageNumber>(&bytes[bytes.size() - sizeof(PageNumber)]);
  }
  void warm_slots() const {
    warm_lines({body_, TreeNode::slot_offset(kFenceSlots + count())});
    warm_line(low().data());
    warm_line(high().data());
  }

 private:
  static constexpr std::size_t kBesidesKey = sizeof(std::uint16_t) + sizeof(PageNumber);

  [[nodiscard]] ByteView cell(std::size_t number) const {
    const char* const place = body_ + TreeNode::slot_offset(number);
    const std::size_t offset = load_once<std::uint16_t>(place + offsetof(Slot, offset));
    const std::size_t size = load_once<std::uint16_t>(place + offsetof(Slot, size));
    return offset + size <= kPageBodyBytes ? ByteView(body_ + offset, size) : ByteView();
  }

  const char* body_;
  NodeHeader header_;
};

// Notices whether a frame has changed since its construction. Every edit ends by giving the page a new
// position, and then releases the latch.
class FrameWatch {
 public:
  FrameWatch(const Frame& frame, PageId page)
      : frame_(frame), page_(page), position_(position()), was_at_rest_(is_at_rest()) {}

  [[nodiscard]] bool saw_no_change() const { return was_at_rest_ && is_at_rest() && position() == position_; }

 private:
  [[nodiscard]] std::uint64_t position() const {
    return load_once<std::uint64_t>(frame_.page + offsetof(PageHeader, position));
  }
  [[nodiscard]] bool is_at_rest() const {
    std::atomic_thread_fence(std::memory_order_acquire);
    return !frame_.latch.has_writer() && frame_.ready() && frame_.id.load(std::memory_order_acquire) == page_;
  }

  const Frame& frame_;
  PageId page_;
  std::uint64_t position_;
  bool was_at_rest_;
};

}  // namespace

std::optional<PeekedChild> peek_at_child(PageCache& cache, TreeId tree, PageNumber page, Target target) {
  if (TIDELINE_TSAN != 0) return std::nullopt;  // It cannot know that what a race gives is thrown away.
  const Frame* const frame = cache.peek(page_id(page));
  if (frame == nullptr) return std::nullopt;
  const FrameWatch watch(*frame, page_id(page));
  const UnlatchedNode node(page_body(frame->page));
  if (!node.is_inner_node_of(tree)) return std::nullopt;
  if (page != root_of(tree)) node.warm_slots();
  const PageNumber child = node.child(tree_search::child_index_in(node, target));
  if (child == 0 || !watch.saw_no_change()) return std::nullopt;
  return PeekedChild{child, node.level() - 1};
}

std::optional<PeekedChild> peek_down(PageCache& cache, TreeId tree, Target target, unsigned level) {
  std::optional<PeekedChild> reached;
  while (!reached || reached->level > level) {
    const auto child = peek_at_child(cache, tree, reached ? reached->page : root_of(tree), target);
    // A page that must be read is left to its latched parent, which may have its neighbours read with it.
    if (!child || child->level < level || (reached && child->level >= reached->level) ||
        cache.peek(page_id(child->page)) == nullptr)
      break;
    reached = child;
  }
  return reached;
}

}  // namespace tideline
