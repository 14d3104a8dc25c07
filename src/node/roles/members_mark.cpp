#include "node/roles/members_mark.h"

#include "base/checksum.h"
#include "node/roles/saved_mark.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLMBMARK", 1};

Result<Path> path_of(const ShardRecord& record, const Config& config) {
  return TRY(mark_folder()) / ("members-" + name_on_machine(record, config));
}

}  // namespace

Result<> store_members_mark(const ShardRecord& changed, const Config& config) {
  return replace_file(TRY(path_of(changed, config)), kFormat.seal(bytes_of(changed.epoch_start())));
}

std::uint64_t read_members_mark(const ShardRecord& record, const Config& config) {
  const Result<Path> path = path_of(record, config);
  const Bytes sealed = path ? read_file(*path).value_or(Bytes()) : Bytes();
  const Result<ByteView> payload = kFormat.open(sealed);
  return payload ? Decoder(*payload).get<std::uint64_t>() : 0;
}

}  // namespace tideline
