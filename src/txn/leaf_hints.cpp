#include "txn/leaf_hints.h"

#include <boost/container/small_vector.hpp>
#include <utility>

#include "tree/guess.h"

namespace tideline::txn {

void LeafHints::expect(TreeId tree, ByteView key, std::size_t known_bytes) {
  if (std::exchange(read_, false)) {
    expected_.clear();
    keys_.clear();
    next_ = 0;
  }
  if (key.size() > kMaxKeyBytes) return;
  // A row that is written and then read is found again by remember().
  for (const Expected& earlier : std::span(expected_).last(std::min<std::size_t>(expected_.size(), 2))) {
    if (earlier.tree == tree && key_of(earlier, earlier.key_bytes) == key) return;
  }
  expected_.push_back({tree, 0, static_cast<std::uint32_t>(keys_.size()),
                       static_cast<std::uint16_t>(key.size()),
                       static_cast<std::uint16_t>(std::min(known_bytes, key.size()))});
  keys_ += key;
}

void LeafHints::read_expected(PageCache& cache) {
  if (std::exchange(read_, true)) return;
  boost::container::small_vector<LeafGuess, 16> guesses;
  guesses.reserve(expected_.size());
  for (const Expected& one : expected_)
    guesses.push_back(
        {.tree = one.tree, .key = key_of(one, one.key_bytes), .whole = one.known_bytes == one.key_bytes});
  guess_and_warm_leaves(cache, {guesses.data(), guesses.size()});
  for (std::size_t index = 0; index < guesses.size(); ++index) expected_[index].leaf = guesses[index].page;
}

}  // namespace tideline::txn
