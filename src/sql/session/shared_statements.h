// Lets the sessions of one thread share a statement with the same text, and so its plans (S14). The plan that
// one has just used is in the processor's cache for the next, and a text that comes again is not parsed
// again.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "sql/session/shape.h"

namespace tideline::sql {

// One for each engine. Thread-safe.
class SharedStatements {
 public:
  explicit SharedStatements(MemoryBudget& budget);

  // A key is all that decides what a text means, except for the catalog. It is left empty if the text is not
  // worth keeping. A simple query that may have literals has only the key of its shape.
  static void key_of_query(const Runtime& session, std::string_view text, Bytes& key);
  static void key_of_parse(const Runtime& session, std::string_view text,
                           std::span<const std::uint32_t> types, Bytes& key);

  static void key_of_shape(const Runtime& session, std::string_view text, Bytes& key, Literals& literals);

  // Null if unknown.
  [[nodiscard]] std::shared_ptr<const Shape> find_shape(ByteView key);
  [[nodiscard]] std::shared_ptr<Prepared> find(ByteView key);
  // For a session that has moved to another thread: takes that thread's equal of the statement, or makes
  // one. Otherwise its plans would pass to and fro between two processors' caches.
  void bring_home(std::shared_ptr<Prepared>& prepared);
  // Shares it, if it is fit and there is room. One that has no name is kept for a while.
  void offer(ByteView key, const std::shared_ptr<Prepared>& prepared, Script& its_script, bool named);
  // It loses its statement unless that can be shared. The script is that statement's.
  void offer_shape(const std::shared_ptr<Shape>& shape, Script* its_script = nullptr);

 private:
  struct alignas(64) Shelf {
    Mutex mutex;  // Guards all below.
    boost::unordered_flat_map<std::size_t, std::weak_ptr<Prepared>> by_hash;
    std::size_t size_after_sweep = 0;
    std::deque<std::shared_ptr<Prepared>> unnamed;     // Oldest first.
    std::vector<std::shared_ptr<const Shape>> shapes;  // By their hashes. The later of two takes the place.
  };

  Shelf& shelf();
  bool share(ByteView key, Prepared& prepared, Script& its_script);
  void put_on_shelf(const std::shared_ptr<Prepared>& prepared, bool named);
  // They stay for as long as their sessions like, so they must leave room for others, and for more plans.
  [[nodiscard]] bool has_room_for_named() const { return memory_.account.held() <= memory_.limit / 2; }
  [[nodiscard]] bool is_crowded() const { return memory_.account.held() > memory_.limit - memory_.limit / 4; }

  SharedMemory memory_;
  std::vector<Shelf> shelves_;
};

}  // namespace tideline::sql
