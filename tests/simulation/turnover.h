// Tables that come, shrink and go between backups, so that pages are freed and reused.
#pragma once

#include <functional>
#include <optional>

#include "simulation/client.h"
#include "simulation/shard.h"

namespace tideline::simulation {

// Each change also notes in a register which rows its table now has. So every state of the shard, and every
// restore of one, says what it must hold.
class Turnover {
 public:
  explicit Turnover(Shard& shard) : shard_(shard) {}

  // The shard must be well.
  void play(const std::function<void(bool incremental)>& back_up);
  // Compares each table with the register, row for row. Gives every row.
  static Client::Rows audit(const Config& node, const std::string& where);

 private:
  Client begin(std::string_view sql);
  std::string create(std::uint64_t rows);

  Shard& shard_;
  std::size_t tables_ = 0;
};

}  // namespace tideline::simulation
