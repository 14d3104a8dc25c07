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

Result<std::uint64_t> newest_notice(Repository& repository, std::uint64_t except,
                                    const std::stop_token& stop) {
  TRY(repository.connect(stop));
  std::uint64_t newest = 0;
  for (const auto& object : TRY(repository.list(kFolder, stop)).objects) {
    if (const auto number = numbers_in<1>(object.name); number && number->front() != except)
      newest = std::max(newest, number->front());
  }
  return newest;
}

}  // namespace tideline::repo
