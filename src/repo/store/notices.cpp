#include "repo/store/notices.h"

#include "repo/store/names.h"

namespace tideline::repo {
namespace {

std::string folder_of(std::uint64_t term) { return term == 0 ? "notices" : fmt::format("notices-{}", term); }

}  // namespace

Result<> store_notice(Repository& repository, std::uint64_t term, std::uint64_t generation,
                      const std::stop_token& stop) {
  TRY(repository.connect_to_write(stop));
  return repository.put(fmt::format("{}/{}", folder_of(term), numbered_name<1>({generation})), {}, stop);
}

Result<std::set<std::uint64_t>> read_notices(Repository& repository, std::uint64_t term,
                                             const std::stop_token& stop) {
  TRY(repository.connect(stop));
  std::set<std::uint64_t> notices;
  for (const auto& object : TRY(repository.list(folder_of(term), stop)).objects) {
    if (const auto number = numbers_in<1>(object.name)) notices.insert(number->front());
  }
  return notices;
}

}  // namespace tideline::repo
