#include "runtime/held_folder.h"

#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <optional>

#include "runtime/stand_in.h"
#include "runtime/sync.h"

namespace tideline {
namespace {

struct Held {
  const HeldFolder* holder;
  std::string prefix;  // Ends in a slash.
  dev_t device;
  ino_t number;
};

struct Registry {
  Mutex mutex;
  std::vector<Held> folders;  // Guarded by mutex.
};

Registry& registry() {
  static auto* const one = new Registry;  // Abandoned calls outlive main().
  return *one;
}

std::optional<Held> holding(const Path& path) {
  const std::string name = (path / "").string();
  const std::scoped_lock lock(registry().mutex);
  const auto found = std::ranges::find_if(registry().folders,
                                          [&](const Held& held) { return name.starts_with(held.prefix); });
  return found == registry().folders.end() ? std::nullopt : std::optional(*found);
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
  registry().folders.push_back({held.get(), (folder / "").string(), facts.st_dev, facts.st_ino});
  return held;
}

HeldFolder::~HeldFolder() {
  const std::scoped_lock lock(registry().mutex);
  std::erase_if(registry().folders, [this](const Held& held) { return held.holder == this; });
}

bool was_replaced(const Path& folder) {
  const std::optional<Held> held = stand_in == nullptr ? holding(folder) : std::nullopt;
  return held && objection_to(*held) == ESTALE;
}

bool stays_in_held_folder(const Path& path) {
  const int before = errno;
  const std::optional<Held> held = holding(path);
  const int objection = held ? objection_to(*held) : 0;
  errno = objection != 0 ? objection : before;
  return objection == 0;
}

}  // namespace tideline
