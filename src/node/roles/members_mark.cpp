#include "node/roles/members_mark.h"

#include "base/checksum.h"
#include "base/logging.h"
#include "node/roles/saved_mark.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLMBMARK", 1};

Result<Path> path_of(const ShardRecord& record, const Config& config) {
  return TRY(mark_folder()) / ("members-" + name_on_machine(record, config));
}

}  // namespace

void store_members_mark(Links& links, const ShardRecord& changed) {
  links.records.write_copy();  // Or `recover-etcd` could take this folder for an older one.
  const Result<Path> path = path_of(changed, links.config);
  const Result<> stored =
      path ? replace_file(*path, kFormat.seal(bytes_of(changed.epoch_start()))) : fail(path.error());
  if (!stored)
    report_warning("notice.unstored", "this machine has no mark of the change of members: {}",
                   stored.error().message);
}

std::uint64_t read_members_mark(const ShardRecord& record, const Config& config) {
  const Result<Path> path = path_of(record, config);
  const Bytes sealed = path ? read_file(*path).value_or(Bytes()) : Bytes();
  const Result<ByteView> payload = kFormat.open(sealed);
  return payload ? Decoder(*payload).get<std::uint64_t>() : 0;
}

}  // namespace tideline
