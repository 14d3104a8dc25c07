#include "node/parts/instance.h"

#include "base/checksum.h"
#include "base/memory.h"
#include "base/scram.h"
#include "log/data_folder.h"
#include "log/each_record.h"
#include "node/common/time_limit.h"
#include "node/config/repo_settings.h"
#include "node/config/settings.h"
#include "node/parts/backup_reads.h"
#include "repair/damaged_pages.h"
#include "replication/page_service.h"
#include "repo/archive/pulse.h"
#include "runtime/fault.h"
#include "sql/tickets.h"
#include "tree/space.h"
#include "txn/history_window.h"

namespace tideline {
namespace {

// By then every client that waited for a frame has given up, so only opening the cache anew can help.
constexpr int kTimeoutsInDeadlock = 5;

Result<> each_archived(const changes::OpenArchive& open_archive, const History& history, Lsn from, Lsn until,
                       const txn::Succession::Visit& visit) {
  constexpr Duration kPatience = 10s;  // Reads of the past wait meanwhile.
  if (!open_archive) return fail(ErrorCode::kNotFound, "the shard has no repository");
  const TimeLimit limit(kPatience, {});
  return for_each_record(*open_archive(history, limit.token(), 1), from, until, visit);
}

// An idle primary logs no time, but its pulses have one.
Result<txn::Succession::LastWord> last_word_before(const std::shared_ptr<repo::Repository>& repository,
                                                   Timeline own, Duration patience,
                                                   const std::stop_token& stop) {
  txn::Succession::LastWord word;
  if (!repository) return word;
  const TimeLimit limit(patience, stop);
  const std::vector<repo::Pulse> pulses = TRY(repo::read_pulses(*repository, limit.token()));
  for (const repo::Pulse& pulse : pulses) {
    if (pulse.timeline() < own && pulse.admitted && pulse.time > word.time)
      word = {pulse.time, pulse.silence()};
  }
  return word;
}

}  // namespace

Bytes era_of(const ShardRecord& record) {
  Bytes era = record.id;
  Encoder(era).put(record.breaks.last_loss().timeline).put(record.breaks.last_rollback().timeline);
  // A promotion forgets the earlier breaks.
  if (const Timeline promoted = record.breaks.last_promotion().timeline; promoted != Timeline())
    Encoder(era).put(promoted);
  return era;
}

Result<std::unique_ptr<Instance>> Instance::open(const Config& config, Storage& storage,
                                                 InstanceLinks links) {
  trim_heap();  // A repair may have read all page versions.
  PageOptions options = page_options(config);
  options.origin = &storage.origin();
  links.read_only = storage.control().state().is_read_only();
  auto cache = TRY(PageCache::open(storage.control(), storage.log(), options));
  storage.discarded_rows.await_pages();  // The cache reads its patches meanwhile.
  return std::make_unique<Instance>(config, std::move(cache), std::move(links));
}

Instance::Instance(const Config& config, std::unique_ptr<PageCache> cache, InstanceLinks links)
    : config_(config),
      links_(std::move(links)),
      cache_(std::move(cache)),
      replayer_(
          Replayer::start(*cache_, cache_->log(), cache_->log().saved(), config.replay_threads,
                          [this] { return links_.mends_after_replay() && !cache_->damage_beyond_pages(); })),
      database_(*cache_, {.standby_hold_time = config.standby_hold_time,
                          .standby_hold_bytes = config.standby_hold_log,
                          .history_window = config.history_window,
                          .admit_write = [this](bool frees_space) { return admit_write(frees_space); },
                          .archived = [this] { return config_.repo.empty() ? Lsn::max() : archived_.load(); },
                          .hurry_archive = [this] { archive_is_awaited_ = true; },
                          .background_clean_up = !links_.read_only}) {}

Instance::~Instance() {
  interrupt();
  subscriptions_.pause();
}

void Instance::interrupt() {
  slots_.interrupt();
  database_.interrupt();
  cache_->interrupt();
}

void Instance::note_damage(std::vector<PageId> pages) {
  const std::scoped_lock lock(mutex_);
  noted_damage_ = std::move(pages);
}

std::vector<PageId> Instance::damaged_pages() const {
  if (const std::scoped_lock lock(mutex_); !noted_damage_.empty()) return noted_damage_;
  const std::optional<PageId> page = cache_->first_damaged();
  return page ? std::vector{*page} : std::vector<PageId>();
}

std::optional<Error> Instance::failure(Pages pages) const {
  if (const std::scoped_lock lock(mutex_); !noted_damage_.empty())
    return Error{ErrorCode::kCorrupt, describe_damage(noted_damage_)};
  if (auto damage = pages == Pages::kMendedInPlace ? cache_->damage_beyond_pages() : cache_->damage())
    return damage;
  if (cache_->deadlocked_for() > config_.failover_timeout * kTimeoutsInDeadlock)
    return Error{ErrorCode::kUnavailable, "its cache is stuck, with every page in use; raise cache_size"};
  return replayer_ ? replayer_->failure() : std::nullopt;
}

Result<> Instance::admit_write(bool frees_space) const {
  if (refuses_writes_) return fail(ErrorCode::kReadOnly, "cannot write in a read-only copy");
  TRY(cache_->log().await_buffer_room());
  return frees_space ? cache_->log().admit_deletion() : cache_->log().admit();
}

Result<> Instance::open_sql() {
  if (sql_) return {};
  sql::EngineOptions options{.slots = &slots_};
  if (links_.has_other_sites_catalog()) {
    site_superuser_ = {config_.superuser,
                       ScramVerifier::from_password(config_.superuser_password.value).to_string(), true,
                       true};
    options.site_superuser = [this] { return links_.has_other_sites_catalog() ? &site_superuser_ : nullptr; };
  }
  options.subscriber = &subscriptions_;
  options.temporary_dir = config_.data_dir / data_folder::kTemporary;
  options.read_only = links_.read_only;
  options.sessions_may_write = &sessions_may_write_;
  options.may_write_new_formats = links_.may_write_new_formats;
  options.standbys = [this] {
    const LogSender* sender = sender_.load();
    return sender != nullptr && links_.describe_standbys ? links_.describe_standbys(*sender)
                                                         : std::vector<sql::StandbyInfo>();
  };
  options.commit_times = &commit_times_;
  options.slow_statement_time = config_.slow_statement_time;
  options.query_memory_bytes =
      config_.query_memory != 0 ? config_.query_memory : std::max(kGiB, config_.cache_size / 4);
  // The database is writable only once there is a sender.
  options.leadership = {.ask = [this] { return sender_.load()->ask_leadership(); },
                        .confirm =
                            [this](std::uint64_t ticket, Instant deadline, const std::stop_token& stop) {
                              return sender_.load()->confirm_leadership(ticket, deadline, stop);
                            }};
  sql_ = TRY(sql::Engine::open(database_, std::move(options)));
  return {};
}

Result<bool> Instance::ready_for_clients() {
  if (!TRY(database_.formatted())) return false;
  TRY(open_sql());
  const auto role = sql_->find_role(config_.superuser);
  if (!role && role.error().code != ErrorCode::kUnavailable) return fail(role.error());
  return role.has_value();
}

void Instance::serve_copies(PeerServer& server, const std::shared_ptr<repo::Repository>& repository,
                            repo::BackupSource source) {
  if (page_service_) return;
  page_service_ = serve_pages(server, cache_->source());
  if (!repository) return;
  backup_reads_ = std::make_unique<BackupReads>(*cache_, config_.data_dir);
  source.pages = backup_reads_.get();
  source.checkpoint = [this](Duration spread, const std::stop_token& stop) {
    return cache_->checkpoint(spread, stop);
  };
  source.takes_commits = [this] { return promoted(); };
  source.free_pages = Space::free_pages;
  backup_source_ = std::move(source);
  backups_ = repo::BackupRunner::create(repository, backup_source_, backup_options(config_));
}

std::unique_ptr<repo::BackupRunner> Instance::backups_into(
    const std::shared_ptr<repo::Repository>& second) const {
  repo::BackupSource source = backup_source_;
  source.ask_helper = {};
  source.hurry_archive = {};
  source.outdate_copies = std::bind_front(&repo::Repository::outdate_copies, second);
  return repo::BackupRunner::create(second, std::move(source), backup_options(config_));
}

Result<> Instance::promote(LogSender& sender, const ShardRecord& record, const PrimaryClock& predecessor) {
  sender_ = &sender;
  replayer_.reset();
  cache_->start_writing();
  const History history = cache_->log().history();
  // The timeline that began there may itself have been abandoned, for one that begins no later.
  const auto cut = std::ranges::find_if(history.entries(), [&](const History::Entry& entry) {
    return entry.timeline.number >= std::max(record.last_loss(), record.last_rollback());
  });
  txn::set_succession(database_,
                      {.shard_mark = crc32c(record.id) | 1,
                       .last_loss = record.breaks.last_loss().timeline,
                       .last_cut = cut != history.entries().end() ? cut->start : Lsn(),
                       .shown_until = std::max(record.clock_at_stop, predecessor.shows()),
                       .each_archived = std::bind_front(each_archived, links_.slots.open_archive, history),
                       .last_word = std::bind_front(
                           last_word_before, predecessor.shows() == WallTime() ? links_.repository : nullptr,
                           history.newest())});
  TRY(database_.start_writing());
  TRY(fault_point("promotion.before_bootstrap"));
  TRY(open_sql());
  const std::string verifier = ScramVerifier::from_password(config_.superuser_password.value).to_string();
  TRY(sql_->bootstrap(config_.superuser, verifier, record.id));
  sql_->tickets()->lead(history.newest().number, era_of(record));
  refuses_writes_ = links_.read_only;  // Only now, as the copy has a password of its own.
  return slots_.lead({.shard_id = record.id,
                      .timeline = cache_->log().history().newest(),
                      .lossy_timeline = record.last_loss(),
                      .confirm_role = [&sender](Instant deadline, const std::stop_token& stop) {
                        return sender.confirm_leadership(sender.ask_leadership(), deadline, stop);
                      }});
}

}  // namespace tideline
