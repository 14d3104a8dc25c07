#include "txn/waypoints.h"

#include <algorithm>
#include <bit>
#include <mutex>

#include "txn/lanes.h"

namespace tideline::txn {
namespace {

constexpr unsigned kBitsPerRank = 4;
constexpr unsigned kMaxCredit = 8;
// A row that was left alone for so many transactions is not busy.
constexpr std::uint64_t kQuietTransactions = 1 << 15;

// Past so many writes a transaction is a bulk job, whose rows would only push the busy ones out.
constexpr std::uint64_t kBulkWrites = 1024;

// SplitMix64's finisher. Without it, a row that every other transaction writes could miss all waypoints.
std::uint64_t scrambled(std::uint64_t bits) {
  bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9;
  bits = (bits ^ bits >> 27) * 0x94D049BB133111EB;
  return bits ^ bits >> 31;
}

}  // namespace

unsigned Waypoints::rank_of(TransactionId writer, std::uint64_t write_number, TransactionId previous_writer) {
  if (number_of(previous_writer) + kQuietTransactions < number_of(writer)) return 0;
  if (write_number > kBulkWrites && previous_writer != writer) return 0;
  const std::uint64_t chance = scrambled((number_of(writer) << 24) + write_number);
  return std::min(std::countl_zero(chance) / kBitsPerRank, kRanks);
}

Waypoints::BusyRow& Waypoints::place_of(TreeId tree, ByteView key) {
  return rows_[(std::hash<ByteView>()(key) + serial_of(tree)) % kRows];
}

void Waypoints::append_shortcut(TreeId tree, ByteView key, unsigned rank, ByteView stored, Bytes& records) {
  BusyRow& row = place_of(tree, key);
  const std::lock_guard lock(row.latch);
  const Waypoint& last = row.last[rank - 1];
  if (row.tree != tree || row.key != key || last.stored.empty()) return;
  const bool same_hold = header_of(last.stored).writer == header_of(stored).writer;
  Shortcut{same_hold ? Shortcut::kWithinOneHold : last.position,
           EarlierVersion::between(last.stored, value_of(stored))}
      .append_to(records);
}

void Waypoints::forget(TreeId tree, ByteView key) {
  BusyRow& row = place_of(tree, key);
  const std::lock_guard lock(row.latch);
  if (row.tree != tree || row.key != key) return;
  for (Waypoint& waypoint : row.last) waypoint.stored.clear();
}

void Waypoints::add(TreeId tree, ByteView key, unsigned rank, ByteView stored, Lsn position) {
  BusyRow& row = place_of(tree, key);
  const std::lock_guard lock(row.latch);
  if (row.tree == tree && row.key == key) {
    row.credit = std::min(row.credit + 1, kMaxCredit);
  } else if (row.credit > 0) {
    --row.credit;
    return;
  } else {
    row.tree = tree;
    row.key = key;
    for (Waypoint& waypoint : row.last) waypoint.stored.clear();
  }
  for (Waypoint& waypoint : std::span(row.last).first(rank)) {
    waypoint.position = position;
    waypoint.stored = stored;
  }
}

}  // namespace tideline::txn
