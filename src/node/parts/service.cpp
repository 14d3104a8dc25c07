#include "node/parts/service.h"

#include "base/memory.h"
#include "node/common/waiting.h"
#include "node/peers/standbys.h"
#include "repair/damaged_pages.h"
#include "repo/archive/archive_index.h"
#include "repo/archive/archive_reader.h"

namespace tideline {
namespace {

// A primary's answer about a slot vouches for its own history. Until this node has taken that, it may hold
// positions that were abandoned. Abandoning fences every member, so the promise comes before any such answer.
Result<> require_promised_history(const NodeReport& own) {
  if (own.history.newest() == own.promised) return {};
  return fail(ErrorCode::kUnavailable, "{} does not follow the new primary yet", own.name);
}

}  // namespace

Service::Service(Storage& storage, Standing& standing, Links& links, Repairs& repairs,
                 std::unique_ptr<pgwire::Server> client_port)
    : clients(std::move(client_port)),
      config_(links.config),
      storage_(storage),
      standing_(standing),
      links_(links),
      repairs_(repairs) {
  clients->detach(fmt::format("node {} is starting", config_.name));
  clients->describe_shard_by([&links] {
    const ShardRecord record = links.records.known().value_or(ShardRecord());
    pgwire::ShardFacts facts{.timeline = record.timeline.number,
                             .may_keep_receipts = record.level >= FeatureLevel::kRelease7,
                             .era = era_of(record)};
    if (const Member* primary = record.member(record.primary)) facts.primary = primary->client;
    for (const Member& member : record.members) facts.members.push_back(member.client);
    return facts;
  });
}

InstanceLinks Service::links_for_instance() {
  InstanceLinks links{.slots = {.node = config_.name, .log_limit = config_.slot_log_limit}};
  links.may_write_new_formats = [this] { return links_.records.known()->level >= FeatureLevel::kRelease7; };
  links.describe_standbys = [this](const LogSender& sender) {
    const ShardRecord record = *links_.records.known();
    std::vector<sql::StandbyInfo> all;
    for (const StandbyProgress& standby : standbys_of(record, sender)) {
      if (!standby.connected) continue;
      all.push_back({standby.name, standby.flushed.offset(), standby.replayed.offset(), standby.serving,
                     record.is_sync(standby.name)});
    }
    return all;
  };
  links.mends_after_replay = [this] {
    return standing_.view().activity == Standing::Activity::kLeading &&
           primary_mends_itself(*links_.records.known());
  };
  links.has_other_sites_catalog = [this] {
    const ShardRecord record = *links_.records.known();
    return !record.follows.empty() || record.given_numbers;
  };
  links.slots.ask_primary = [this](ByteView request, Instant deadline,
                                   const std::stop_token& stop) -> Result<Bytes> {
    const ShardRecord record = *links_.records.known();
    if (!record.follows.empty()) return fail(only_follows());
    const Member* primary = record.member(standing_.view().leader);
    if (primary == nullptr || primary->name == config_.name)
      return fail(ErrorCode::kUnavailable, "an election is under way");
    TRY(require_promised_history(standing_.report()));
    Result<Bytes> answer = links_.peers->call(*primary, Request::kSlots, request, deadline, stop);
    TRY(require_promised_history(standing_.report()));
    return answer;
  };
  links.slots.past_loss = [this] {
    const ShardRecord record = *links_.records.known();
    if (record.breaks.newest_of({Break::Kind::kLoss, Break::Kind::kPromotion}).timeline.number != 0)
      return sql::PastLoss::kAccepted;
    return std::max(record.last_loss(), record.last_rollback()) != 0 ? sql::PastLoss::kRollback
                                                                     : sql::PastLoss::kNone;
  };
  if (const auto repository = links_.repo.repository()) {
    links.repository = repository;
    links.slots.open_archive = [repository](const History& history, const std::stop_token& stop,
                                            std::size_t chunks_ahead) {
      return repo::read_archive(repository, history, stop, chunks_ahead);
    };
    links.slots.find_archive_start = [repository](const History& history, Lsn needed,
                                                  const std::stop_token& stop) -> Result<Lsn> {
      repo::ArchiveIndex archive = TRY(repo::ArchiveIndex::open(*repository, history, stop));
      Lsn first = archive.streams().empty() ? Lsn() : Lsn::max();
      for (const repo::ArchiveIndex::Stream& stream : archive.streams())
        first = std::min(first, stream.name.first);
      // Log that was due to expire may still be there.
      const std::optional<repo::Chunk> oldest = TRY(archive.at_or_after(needed));
      return std::min(oldest ? oldest->start : Lsn(), std::max(first, TRY(archive.expired_before())));
    };
  }
  return links;
}

Result<> Service::open_instance() {
  if (!instance_) instance_ = TRY(Instance::open(config_, storage_, links_for_instance()));
  replaying.offer(*instance_);
  return {};
}

void Service::let_clients_in(NodeState state, std::string reason) {
  serving.offer(*instance_);
  standing_.set_state(state, std::move(reason));
  if (!clients_in_.exchange(true)) clients->attach(instance_->sql());
  if (instance_->promoted()) instance_->subscriptions().resume(instance_->sql());
}

Result<> Service::serve_as_standby_if(const std::function<Result<>()>& permission, std::string reason) {
  const MutexLock lock(door_mutex_);
  TRY(permission());
  Rejoin rejoin = repairs_.finish_rejoin();
  if (!storage_.control().state().gap_from) rejoin.whole_after = rejoin.took;
  standing_.rejoined(rejoin);
  let_clients_in(NodeState::kStandby, std::move(reason));
  return {};
}

void Service::note_whole(std::uint64_t bytes_copied) {
  const MutexLock lock(door_mutex_);
  repairs_.note_repair(RejoinMethod::kReplay, bytes_copied);
  std::optional<Rejoin> rejoin = standing_.view().last_rejoin;
  if (!clients_in_ || !rejoin) return;
  const Rejoin whole = repairs_.finish_rejoin();
  rejoin->bytes_copied = whole.bytes_copied;
  rejoin->whole_after = whole.took;
  standing_.rejoined(*rejoin);
}

bool Service::has_clients_in() const {
  const MutexLock lock(door_mutex_);
  return clients_in_;
}

void Service::note_permitted(const Seat& standby) {
  const MutexLock lock(permitted_mutex_);
  permitted_[standby.name] = standby.incarnation;
}

std::map<std::string, Incarnation> Service::permitted() const {
  const MutexLock lock(permitted_mutex_);
  return permitted_;
}

bool Service::drain(const std::string& reason, Instant deadline) {
  if (const auto instance = serving.borrow()) instance->subscriptions().pause();
  return clients->drain(reason, deadline);
}

void Service::reopen() {
  const auto instance = serving.borrow();
  if (!instance) return;
  clients->attach(instance->sql());
  instance->subscriptions().resume(instance->sql());
}

void Service::shut_clients_out(NodeState state, const std::string& reason) {
  const MutexLock lock(door_mutex_);
  if (clients_in_.exchange(false)) repairs_.begin_rejoin();
  standing_.set_state(state, reason);
  clients->detach(fmt::format("node {} is {}", config_.name, name_of(state)));
  serving.withdraw();
  if (instance_) instance_->subscriptions().pause();
}

void Service::close_instance(NodeState state, const std::string& reason) {
  if (instance_) instance_->interrupt();
  shut_clients_out(state, reason);
  replaying.withdraw();
  if (!instance_) return;
  instance_.reset();
  trim_heap();  // The next one allocates on other threads, which would reuse little of that.
}

Result<> Service::check_instance() {
  const std::optional<Error> failure = instance_ ? instance_->failure() : std::nullopt;
  if (!failure) return {};
  if (failure->code == ErrorCode::kCorrupt) {
    give_up_on(*failure);
  } else {
    close_instance(NodeState::kCatchingUp, failure->message);
  }
  return fail(*failure);
}

void Service::give_up_on(const Error& damage) {
  standing_.end_turn();
  const std::vector<PageId> pages = instance_ ? instance_->damaged_pages() : std::vector<PageId>();
  const bool mendable = may_be_mended(pages, *links_.records.known());
  close_instance(mendable ? NodeState::kCatchingUp : NodeState::kUnusable, damage.message);
  mark_unusable(storage_.control(), damage, pages);
}

}  // namespace tideline
