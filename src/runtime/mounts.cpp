#include "runtime/mounts.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cerrno>
#include <ranges>

#include "runtime/stand_in.h"

namespace tideline {
namespace {

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (const auto part : std::views::split(text, separator)) parts.emplace_back(part);
  return parts;
}

// A client of NFS trusts a failed lookup until it next checks the folder's attributes.
bool ends_that_trust(std::string_view option) {
  return option == "lookupcache=pos" || option == "lookupcache=none" || option == "acdirmax=0";
}

}  // namespace

Path lasting_path_of(const File& folder) {
  if (stand_in != nullptr) return folder.path();  // It has no mounts.
  return fmt::format("/proc/self/fd/{}", folder.descriptor());
}

bool remembers_absence(std::string_view mountinfo, std::string_view device) {
  return std::ranges::any_of(split(mountinfo, '\n'), [&](std::string_view line) {
    // The device is third. The type, the source and the options come last.
    const std::vector<std::string_view> fields = split(line, ' ');
    if (fields.size() < 10 || fields[2] != device) return false;
    const std::string_view type = fields[fields.size() - 3];
    return (type == "nfs" || type == "nfs4") &&
           std::ranges::none_of(split(fields.back(), ','), ends_that_trust);
  });
}

Result<> require_fresh_lookups(const Path& folder) {
  if (stand_in != nullptr) return {};
  struct statfs volume{};
  struct stat facts{};
  if (::statfs(folder.c_str(), &volume) != 0 || ::stat(folder.c_str(), &facts) != 0) {
    if (errno == ENOENT) return {};
    return fail(file_error(errno, "examining", folder));
  }
  if (volume.f_type != NFS_SUPER_MAGIC) return {};
  const std::string device = fmt::format("{}:{}", major(facts.st_dev), minor(facts.st_dev));
  if (!remembers_absence(TRY(read_file("/proc/self/mountinfo")), device)) return {};
  return fail(ErrorCode::kInvalid,
              "{} is on NFS that may hide other machines' new files; mount it with lookupcache=positive",
              folder.string());
}

}  // namespace tideline
