#include "runtime/held_folder.h"

#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <functional>

#include "runtime/registry.h"
#include "runtime/stand_in.h"

namespace tideline {
namespace {

struct Held {
  const HeldFolder* holder;
  std::string prefix;  // Ends in a slash.
  dev_t device;
  ino_t number;
};

Registry<Held>& registry() { return Registry<Held>::get(); }

std::vector<Held> held_folders(const std::function<bool(const std::string& prefix)>& matters) {
  std::vector<Held> found;
  const std::scoped_lock lock(registry().mutex);
  std::ranges::copy_if(registry().entries, std::back_inserter(found),
                       [&](const Held& held) { return matters(held.prefix); });
  return found;
}

// Zero if the name still leads to the folder.
int objection_to(const Held& held) {
  struct stat facts{};
  if (::stat(held.prefix.c_str(), &facts) != 0) return errno == ENOENT || errno == ENOTDIR ? ESTALE : errno;
  return facts.st_dev == held.device && facts.st_ino == held.number ? 0 : ESTALE;
}

}  // namespace

Result<std::unique_ptr<HeldFolder>> HeldFolder::hold(const Path& folder) {
  if (stand_in != nullptr) return nullptr;  // It has no mounts.
  std::unique_ptr<HeldFolder> held(new HeldFolder(TRY(File::open(folder))));
  struct stat facts{};
  if (::fstat(held->folder_.descriptor(), &facts) != 0) return fail(file_error(errno, "examining", folder));
  const std::scoped_lock lock(registry().mutex);
  registry().entries.push_back({held.get(), (folder / "").string(), facts.st_dev, facts.st_ino});
  return held;
}

HeldFolder::~HeldFolder() {
  const std::scoped_lock lock(registry().mutex);
  std::erase_if(registry().entries, [this](const Held& held) { return held.holder == this; });
}

bool was_replaced(const Path& folder) {
  if (stand_in != nullptr) return false;
  const std::string name = (folder / "").string();
  return std::ranges::any_of(
      held_folders([&](const std::string& prefix) { return prefix.starts_with(name); }),
      [](const Held& held) { return objection_to(held) == ESTALE; });
}

bool stays_in_held_folder(const Path& path) {
  const int before = errno;
  const std::string name = (path / "").string();
  for (const Held& held : held_folders([&](const std::string& prefix) { return name.starts_with(prefix); })) {
    const int objection = objection_to(held);
    if (objection == 0) continue;
    errno = objection;
    return false;
  }
  errno = before;
  return true;
}

}  // namespace tideline
