#include "node/repository/boot.h"

#include "base/checksum.h"

namespace tideline {
namespace {

enum Word : std::uint8_t { kShard, kState };

}  // namespace

// Without such a file, each start counts as a boot.
Boot::Boot(const Config& config, const std::string& shard_id, bool ran_before_boot)
    : file_(open_run_file(fmt::format("boot-{}-{}", config.name, config.peer_address.port))
                .value_or(std::make_shared<RunFile>())) {
  RunFile& words = *file_;
  const std::uint64_t shard = std::uint64_t{crc32c(shard_id)} + 1;
  if (words[kShard] == shard) return;
  words[kState] = std::to_underlying(ran_before_boot ? State::kInDoubt : State::kUnknown);
  words[kShard] = shard;
}

Boot::State Boot::state() const { return static_cast<State>((*file_)[kState].load()); }

void Boot::hear(State theirs) const {
  const std::uint64_t heard = std::to_underlying(theirs);
  std::atomic<std::uint64_t>& own = (*file_)[kState];
  for (std::uint64_t seen = own; seen < heard && !own.compare_exchange_weak(seen, heard);) {
  }
}

}  // namespace tideline
