#pragma once

#include "log/fixture.h"
#include "replication/receiver.h"
#include "replication/sender.h"
#include "runtime/fault.h"

namespace tideline {

inline PeerIdentity member(std::string name) { return {"shard-1", "the secret", std::move(name), nullptr}; }

inline Instant generously() { return now() + 60s; }

inline std::unique_ptr<PeerServer> start_server(PeerIdentity self = member("n1")) {
  return must(PeerServer::start(std::move(self), {"127.0.0.1", 0}));
}

// No stall of the machine makes a standby seem lost or behind.
inline SenderOptions patient_sender() { return {.silence_limit = 60s, .lag_limit = 10min}; }

// While it lives, new streams go over all their conduits from a megabyte a second on.
inline ArmedFault stripe_early() {
  return {"stream.stripes_by_need", [] { return fail(ErrorCode::kIo, "overruled"); }};
}

struct Primary : LogNode {
  explicit Primary(SenderOptions sender_options = patient_sender(), PeerIdentity self = member("n1"))
      : server(start_server(std::move(self))) {
    must(log->start_timeline({1, 11}));
    sender = LogSender::start(*server, *log, std::move(sender_options));
  }

  [[nodiscard]] Lsn commit() const { return log->append(RecordKind::kCommit, "payment"); }
  [[nodiscard]] Result<> confirm_leadership(Instant deadline) const {
    return sender->confirm_leadership(sender->ask_leadership(), deadline);
  }

  std::unique_ptr<PeerServer> server;
  std::unique_ptr<LogSender> sender;
};

struct Standby : LogNode {
  explicit Standby(std::string name) : self(member(std::move(name))) {}

  void follow(const Address& primary, const ReceiverOptions& receiver_options = {.silence_limit = 60s}) {
    receiver.reset();
    receiver = must(LogReceiver::connect(self, primary, receiver_options, generously()));
    must(log->adopt(receiver->greeting().history));
    must(receiver->start(*log,
                         {.report = [] { return StandbyReport{Lsn(7), Lsn(5), true}; }, .horizon = horizon}));
  }
  [[nodiscard]] ErrorCode await_failure() const {
    CHECK(eventually([&] { return receiver->failure().has_value(); }));
    return receiver->failure().value_or(Error{}).code;
  }

  PeerIdentity self;
  std::function<Lsn()> horizon;
  std::unique_ptr<LogReceiver> receiver;
};

}  // namespace tideline
