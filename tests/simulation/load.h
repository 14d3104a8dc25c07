// Clients: a writer for each till, which follows failovers, and a reader for each node.
#pragma once

#include "runtime/task.h"
#include "simulation/client.h"
#include "simulation/shard.h"

namespace tideline::simulation {

// Tills and accounts. The filler spreads them over several pages.
inline constexpr const char* kReadBooks = "SELECT value FROM books ORDER BY id";

Snapshot snapshot_in(std::span<const std::vector<std::string>> rows, const std::string& where);
void require_excusable(const Error& error, const Host& host);

class Load {
 public:
  // Returns once the tables exist.
  explicit Load(Shard& shard);

  void read_from(Host& host);
  void start_writing();
  // Returns once no transfer is under way.
  void stop_writing() { writers_.clear(); }
  // Ends the run unless some are acknowledged that begin from now on.
  void await_writes(std::string_view after);
  // Tries one more transfer for each till.
  void pay_at(const Host& host);
  // Reads and checks all that a node holds.
  Result<Reach> audit(const Config& node, const std::string& where);

  // The next transfers write about this much log, and quickly.
  void burst(std::uint64_t bytes) { burst_bytes_ = bytes; }
  void await_end_of_burst();

 private:
  void create_tables();
  void write(std::size_t till, const std::stop_token& stop);
  Result<> transfer(Client& client, std::size_t till, const Host& host);
  void read(Host& host);

  Shard& shard_;
  const Duration pause_;            // Between a writer's transfers.
  const std::uint64_t large_rows_;  // So many of four transfers replace rows of the books with large ones.
  std::uint64_t burst_bytes_ = 0;
  std::vector<Task> writers_;
};

}  // namespace tideline::simulation
