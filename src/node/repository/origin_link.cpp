#include "node/repository/origin_link.h"

#include "log/data_folder.h"
#include "node/config/repo_settings.h"
#include "repo/restore/past_pages.h"
#include "repo/restore/pin.h"
#include "repo/restore/reader_lease.h"
#include "repo/store/s3_credentials.h"

namespace tideline {
namespace {

constexpr std::uint64_t kCacheBytesForThread = 64 * kMiB;
constexpr std::size_t kFewestThreads = 4;
constexpr std::size_t kMostThreads = 16;

}  // namespace

repo::RepositoryOptions origin_options(const repo::OriginPlace& place, Config config) {
  config.repo = place.url;
  config.repo_key = place.encrypted ? Secret::read(place.key_file).value_or(config.repo_key) : Secret();
  if (!place.s3_endpoint.empty()) config.s3_endpoint = place.s3_endpoint;
  if (!place.s3_region.empty()) config.s3_region = place.s3_region;
  config.s3_addressing = place.s3_addressing;
  if (examine(place.s3_ca_file)) config.s3_ca_file = place.s3_ca_file;
  const Result<Secret> secret_key = Secret::read(place.s3_secret_key_file);
  // The node's own secret goes with its own access key, which may have changed since the restore.
  if (secret_key &&
      (secret_key->file == config.s3_secret_key.file || secret_key->value == config.s3_secret_key.value)) {
    config.s3_secret_key = *secret_key;
  } else if (secret_key || examine(place.s3_credentials_file)) {
    config.s3_access_key = place.s3_access_key;
    config.s3_secret_key = secret_key.value_or(Secret());
    config.s3_credentials_file = place.s3_credentials_file;
    config.s3_credentials_command.clear();
  }
  repo::RepositoryOptions options = repository_options(config);
  options.read_urgency = Urgency::kMiss;
  return options;
}

struct OriginLink::Opened {
  repo::OriginAddress address;
  std::shared_ptr<repo::Repository> repository;
  std::unique_ptr<repo::ReaderLease> lease;
  std::unique_ptr<repo::PastPages> pages;

  // Without the last two, and so without a request.
  static Result<Opened> of(const Origin& origin, const Config& config) {
    Opened opened{TRY(repo::OriginAddress::decode(origin.address))};
    opened.repository = TRY(repo::Repository::open(origin_options(opened.address.place, config)));
    return opened;
  }
};

repo::OriginPlace origin_place(const Config& config) {
  // The node will not have this command's environment.
  const auto or_variable = [](const std::string& setting, const char* name) {
    return setting.empty() ? repo::from_environment(name) : setting;
  };
  return {.url = config.repo,
          .encrypted = !config.repo_key.value.empty(),
          .key_file = config.repo_key.file,
          .s3_endpoint = or_variable(config.s3_endpoint, "AWS_ENDPOINT_URL"),
          .s3_region = or_variable(config.s3_region, "AWS_REGION"),
          .s3_addressing = config.s3_addressing,
          .s3_ca_file = config.s3_ca_file,
          .s3_access_key = config.s3_access_key,
          .s3_secret_key_file = config.s3_secret_key.file,
          .s3_credentials_file = config.s3_credentials_file};
}

Result<std::shared_ptr<OriginLink::Opened>> OriginLink::connect(const std::stop_token& stop) const {
  const Origin origin = control_.state().origin.value_or(Origin());
  auto opened = std::make_shared<Opened>(TRY(Opened::of(origin, latest_config())));
  const repo::PastMoment& moment = opened->address.moment;
  if (origin.read_only)
    opened->lease = TRY(repo::ReaderLease::take(opened->repository, moment.needs_from, stop));
  const repo::PastOptions options{
      .scratch = control_.data_dir() / data_folder::kRestoreScratch,
      .memory_bytes = std::min(repo::PastOptions().memory_bytes, config_.cache_size)};
  opened->pages = TRY(repo::PastPages::open(opened->repository, moment, options, stop));
  return opened;
}

Result<std::shared_ptr<OriginLink::Opened>> OriginLink::open(const std::stop_token& stop) {
  MutexLock lock(mutex_);
  if (!opening_ended_.wait(lock, stop, [this]() REQUIRES(mutex_) { return !opening_; }))
    return fail(ErrorCode::kStopped, "the fetch was stopped");
  if (opened_) return opened_;
  opening_ = true;
  lock.unlock();
  auto connected = connect(stop);
  lock.lock();
  opening_ = false;
  opened_ = connected.value_or(nullptr);
  opening_ended_.notify_all();
  return connected;
}

Config OriginLink::latest_config() const {
  const MutexLock lock(mutex_);
  return reloaded_.value_or(config_);
}

void OriginLink::reload(const Config& from_file) {
  MutexLock lock(mutex_);
  reloaded_ = from_file;
  const std::shared_ptr<Opened> opened = opened_;
  lock.unlock();
  if (opened) opened->repository->reload(origin_options(opened->address.place, from_file));
}

void OriginLink::close() {
  std::shared_ptr<Opened> closing;  // Not under the mutex, as that takes time.
  const MutexLock lock(mutex_);
  closing.swap(opened_);
}

void OriginLink::note(std::string OriginLink::* trouble, const Result<>& outcome) {
  const MutexLock lock(mutex_);
  this->*trouble = outcome ? "" : outcome.error().message;
}

Result<> OriginLink::use(std::string OriginLink::* trouble, const std::stop_token& stop,
                         const std::function<Result<>(Opened&)>& work) {
  const auto opened = open(stop);
  Result<> outcome = opened ? work(**opened) : fail(opened.error());
  if (stop.stop_requested()) return outcome;
  // Its credentials may have been replaced.
  if (opened && !outcome)
    (*opened)->repository->reload(origin_options((*opened)->address.place, latest_config()));
  note(trouble, outcome);
  return outcome;
}

Result<> OriginLink::read(std::span<const PageId> pages, ByteSpan into, const std::stop_token& stop) {
  return use(&OriginLink::read_trouble_, stop,
             [&](Opened& opened) { return opened.pages->read(pages, into, stop); });
}

Result<> OriginLink::fill(const Fill& fill, const std::stop_token& stop) {
  const auto take = [&](std::span<const PageBuffer> pages) {
    Result<> taken = fill.take(pages);
    note(&OriginLink::fill_trouble_, taken);
    return taken;
  };
  const std::size_t threads =
      std::clamp<std::size_t>(config_.cache_size / kCacheBytesForThread, kFewestThreads, kMostThreads);
  Result<> filled = use(&OriginLink::fill_trouble_, stop, [&](Opened& opened) {
    return opened.pages->fill({fill.is_wanted, take, fill.on_trees_done, threads}, stop);
  });
  if (!stop.stop_requested()) damaged_ = !filled && repo::is_about_contents(filled.error());
  return filled;
}

std::string OriginLink::trouble() const {
  const MutexLock lock(mutex_);
  return fill_trouble_.empty() ? read_trouble_ : fill_trouble_;
}

Result<> OriginLink::check(const Origin& origin, const std::stop_token& stop) const {
  const Opened opened = TRY(Opened::of(origin, latest_config()));
  TRY(opened.repository->connect(stop));
  return opened.address.moment.require_backups(*opened.repository, stop);
}

Result<> OriginLink::release_pin(const Origin& origin, const std::stop_token& stop) const {
  const Opened opened = TRY(Opened::of(origin, latest_config()));
  TRY(repo::release_pin(*opened.repository, opened.address.pin, stop));
  return {};
}

}  // namespace tideline
