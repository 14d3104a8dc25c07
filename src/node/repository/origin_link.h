#pragma once

#include "node/config/config.h"
#include "pages/page_origin.h"
#include "repo/restore/on_demand.h"
#include "runtime/sync.h"

namespace tideline {

// The repository of `config`, as a folder that is restored from it remembers it.
[[nodiscard]] repo::OriginPlace origin_place(const Config& config);
// This may be another machine than the restore's. Where it lacks a file, the node's own setting stands in.
[[nodiscard]] repo::RepositoryOptions origin_options(const repo::OriginPlace& place, Config config);

// The repository that this node's absent pages come from. It is opened when first needed. Thread-safe.
class OriginLink final : public PageOrigin {
 public:
  OriginLink(const Config& config, const Control& control) : config_(config), control_(control) {}

  void reload(const Config& from_file);  // For its credentials.

  Result<> read(std::span<const PageId> pages, ByteSpan into, const std::stop_token& stop) override;
  Result<> fill(const Fill& fill, const std::stop_token& stop) override;

  // Spares the first read that wait.
  void open_early(const std::stop_token& stop) { (void)open(stop); }
  // Frees its memory and scratch files, once the node is whole.
  void close();
  // Why the filler, or else the last read, failed. Empty if neither did.
  [[nodiscard]] std::string trouble() const;
  // Whether the filler has met an object that is damaged or missing, and has not got through since.
  [[nodiscard]] bool is_damaged() const { return damaged_; }

  // Whether this node could fetch from there.
  [[nodiscard]] Result<> check(const Origin& origin, const std::stop_token& stop) const;
  [[nodiscard]] Result<> release_pin(const Origin& origin, const std::stop_token& stop) const;

 private:
  struct Opened;

  Result<std::shared_ptr<Opened>> open(const std::stop_token& stop);
  Result<std::shared_ptr<Opened>> connect(const std::stop_token& stop) const;
  Result<> use(std::string OriginLink::* trouble, const std::stop_token& stop,
               const std::function<Result<>(Opened&)>& work);
  void note(std::string OriginLink::* trouble, const Result<>& outcome);

  [[nodiscard]] Config latest_config() const;

  const Config& config_;
  const Control& control_;
  std::atomic<bool> damaged_ = false;
  mutable Mutex mutex_;
  std::optional<Config> reloaded_ GUARDED_BY(mutex_);
  CondVar opening_ended_;
  bool opening_ GUARDED_BY(mutex_) = false;
  std::shared_ptr<Opened> opened_ GUARDED_BY(mutex_);
  std::string read_trouble_ GUARDED_BY(mutex_);
  std::string fill_trouble_ GUARDED_BY(mutex_);
};

}  // namespace tideline
