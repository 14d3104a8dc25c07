#include "node/roles/last_lead.h"

#include "base/checksum.h"
#include "runtime/folder_identity.h"

namespace tideline {
namespace {

constexpr const char* kFile = "last-lead";
constexpr Format kFormat{"TLLSTLED", 1};

Bytes here_and_now(const Path& data_dir) {
  Bytes facts;
  Encoder(facts)
      .put(FolderIdentity::of(data_dir / "log").value_or(FolderIdentity()))
      .put_sized(read_file("/proc/sys/kernel/random/boot_id").value_or(Bytes()));
  return kFormat.seal(facts);
}

}  // namespace

void note_leading(const Path& data_dir) {
  if (!has_led_since_boot(data_dir)) (void)replace_file(data_dir / kFile, here_and_now(data_dir));
}

bool has_led_since_boot(const Path& data_dir) {
  return read_file(data_dir / kFile).value_or(Bytes()) == here_and_now(data_dir);
}

}  // namespace tideline
