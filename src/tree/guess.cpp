#include "tree/guess.h"

#include <boost/container/small_vector.hpp>

#include "tree/node.h"
#include "tree/unread_leaf.h"

namespace tideline {
namespace {

constexpr std::uint8_t kRoot = 0xFF;

// Calls `look` with the guess's node, or with null if the page is something else by now.
template <class Look>
void visit(PageCache& cache, const LeafGuess& guess, Look look) {
  const auto pin = cache.pin(page_id(guess.page));
  if (!pin) return look(nullptr);
  const ReadLatch latch(*pin);
  const TreeNode node(latch.body());
  look(node.belongs_to(guess.tree) && (guess.level == kRoot || guess.level == node.level()) ? &node
                                                                                            : nullptr);
}

// A node that does not cover the key still names a page of its tree, which is all that a hint must be.
void step_down(LeafGuess& guess, const TreeNode* node) {
  const bool inner = node != nullptr && node->level() > 0;
  guess.page = inner ? node->child(node->child_index({guess.key})) : 0;
  guess.level = inner ? node->level() - 1 : 0;
}

// All processors share a root's latch, so it is taken once.
void leave_roots(PageCache& cache, std::span<LeafGuess> guesses) {
  for (LeafGuess& guess : guesses) guess = {guess.tree, guess.key, root_of(guess.tree), kRoot, guess.whole};
  for (std::size_t first = 0; first < guesses.size(); ++first) {
    if (guesses[first].level != kRoot) continue;
    visit(cache, guesses[first], [&](const TreeNode* root) {
      for (LeafGuess& guess : guesses.subspan(first)) {
        if (guess.tree == guesses[first].tree) step_down(guess, root);
      }
    });
  }
}

// False if there are none.
bool prefetch(PageCache& cache, std::span<const LeafGuess> guesses, bool leaves) {
  boost::container::small_vector<PageId, 64> pages;
  for (const LeafGuess& guess : guesses) {
    if (guess.page == 0 || (guess.level == 0) != leaves) continue;
    if (!leaves || !stub_spares_read(cache, guess.page, guess.key, guess.whole))
      pages.push_back(page_id(guess.page));
  }
  cache.prefetch({pages.data(), pages.size()});
  return !pages.empty();
}

}  // namespace

void guess_and_warm_leaves(PageCache& cache, std::span<LeafGuess> guesses) {
  leave_roots(cache, guesses);
  while (prefetch(cache, guesses, false)) {
    for (LeafGuess& guess : guesses) {
      if (guess.level == 0) continue;
      visit(cache, guess, [&](const TreeNode* node) {
        if (node != nullptr) node->warm_slots();
        step_down(guess, node);
      });
    }
  }
  prefetch(cache, guesses, true);
}

}  // namespace tideline
