#include "runtime/ownership.h"

#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "runtime/registry.h"

namespace tideline {
namespace {

struct Kept {
  Path folder;
  uid_t user;
  gid_t group;
};

Registry<Kept>& registry() { return Registry<Kept>::get(); }

void act_as(uid_t user, gid_t group) {
  const int number = errno;
  setfsgid(group);
  setfsuid(user);
  errno = number;
}

}  // namespace

Result<> check_read_and_write(const Path& path) {
  if (faccessat(AT_FDCWD, path.c_str(), R_OK | W_OK, AT_EACCESS) == 0 || errno == ENOENT) return {};
  return fail(file_error(errno, "using", path));
}

Result<> keep_owner_of(const Path& folder, const Path& model) {
  if (geteuid() != 0) return {};
  struct stat facts{};
  const bool present = stat(folder.c_str(), &facts) == 0;
  if ((!present && stat(model.c_str(), &facts) != 0) || facts.st_uid == 0) return {};
  const Path normal = (folder / "").lexically_normal().parent_path();
  std::vector<Path> absent;
  for (Path path = normal; !path.empty() && !path_exists(path); path = path.parent_path())
    absent.push_back(path);
  TRY(make_directories(normal));
  for (const Path& made : absent) {
    if (lchown(made.c_str(), facts.st_uid, facts.st_gid) != 0)
      return fail(file_error(errno, "handing over", made));
  }
  const std::scoped_lock lock(registry().mutex);
  std::erase_if(registry().entries, [&](const Kept& kept) { return kept.folder == normal; });
  registry().entries.push_back({normal, facts.st_uid, facts.st_gid});
  return {};
}

// Safer than changing the owner afterwards, which a link could turn on any file.
AsOwner::AsOwner(const Path& path) {
  if (path.empty()) return;
  const std::scoped_lock lock(registry().mutex);
  for (const Kept& kept : registry().entries) {
    const Path normal = path.lexically_normal();
    if (std::ranges::mismatch(kept.folder, normal).in1 != kept.folder.end()) continue;
    act_as(kept.user, kept.group);
    // Where the owner cannot reach, root has nothing to spoil.
    switched_ = check_read_and_write(normal.parent_path()) && check_read_and_write(normal);
    if (!switched_) act_as(geteuid(), getegid());
    return;
  }
}

AsOwner::~AsOwner() {
  if (switched_) act_as(geteuid(), getegid());
}

}  // namespace tideline
