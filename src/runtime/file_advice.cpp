#include "runtime/file_advice.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/vfs.h>

#include "runtime/stand_in.h"

namespace tideline {

void overwrite_in_place(const File& folder) {
  if (stand_in != nullptr) return;
  struct statfs system{};
  if (fstatfs(folder.descriptor(), &system) != 0 || system.f_type != BTRFS_SUPER_MAGIC) return;
  int flags = 0;
  if (ioctl(folder.descriptor(), FS_IOC_GETFLAGS, &flags) != 0 || (flags & FS_NOCOW_FL) != 0) return;
  flags |= FS_NOCOW_FL;
  (void)ioctl(folder.descriptor(), FS_IOC_SETFLAGS, &flags);
}

Result<> sync_and_forget(const File& file) {
  TRY(file.sync());
  const int number = stand_in != nullptr ? 0 : posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  return number == 0 ? Result<>() : fail(file_error(number, "emptying the cache of", file.path()));
}

}  // namespace tideline
