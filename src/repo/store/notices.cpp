#include "repo/store/notices.h"

#include "repo/store/names.h"

namespace tideline::repo {
namespace {

constexpr const char* kFolder = "notices";

}  // namespace

Result<> store_notice(Repository& repository, std::uint64_t generation, const std::stop_token& stop) {
  TRY(repository.connect_to_write(stop));
  return repository.put(fmt::format("{}/{}", kFolder, numbered_name<1>({generation})), {}, stop);
}

Result<std::set<std::uint64_t>> read_notices(Repository& repository, const std::stop_token& stop) {
  TRY(repository.connect(stop));
  std::set<std::uint64_t> notices;
  for (const auto& object : TRY(repository.list(kFolder, stop)).objects) {
    if (const auto number = numbers_in<1>(object.name)) notices.insert(number->front());
  }
  return notices;
}

}  // namespace tideline::repo
