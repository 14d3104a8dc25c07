#pragma once

#include <memory>

#include "node/common/audit_keeper.h"
#include "node/parts/instance.h"
#include "node/parts/links.h"
#include "node/parts/repairs.h"
#include "node/parts/standing.h"

namespace tideline {

class Leader;

// What a node offers: its instance, and the door that clients come in by. The functions are the role
// thread's. Other threads reach what that owns through the lenders.
class Service {
 public:
  Service(Storage& storage, Standing& standing, Links& links, Repairs& repairs,
          std::unique_ptr<pgwire::Server> client_port);

  const std::unique_ptr<pgwire::Server> clients;
  Lender<Instance> replaying;  // While it is open; for its figures alone.
  Lender<Instance> serving;    // While clients are let in.
  Lender<Leader> leader;       // While this node is the recorded primary.
  Lender<AuditKeeper> audit_keeper;

  [[nodiscard]] Instance* instance() const { return instance_.get(); }
  // Does nothing if it is open.
  [[nodiscard]] Result<> open_instance();
  void let_clients_in(NodeState state, std::string reason);
  // Ends a rejoin, if `permission` is given. has_clients_in() waits meanwhile, so it misses no permission.
  [[nodiscard]] Result<> serve_as_standby_if(const std::function<Result<>()>& permission, std::string reason);
  // These three are for any thread. See roles/rollback_fence.h.
  // From any thread, once the gap is filled.
  void note_whole(std::uint64_t bytes_copied);
  [[nodiscard]] bool has_clients_in() const;
  void note_permitted(const Seat& standby);
  [[nodiscard]] std::map<std::string, Incarnation> permitted() const;
  // These two are for any thread. They stop all that writes, as pgwire::Server::drain() does, and undo that.
  bool drain(const std::string& reason, Instant deadline);
  void reopen();
  void shut_clients_out(NodeState state, const std::string& reason);
  // Ends every session and drops the cache.
  void close_instance(NodeState state, const std::string& reason);
  // Closes the instance if it has failed, and marks the node unusable if the cause is damage.
  [[nodiscard]] Result<> check_instance();
  void give_up_on(const Error& damage);

 private:
  [[nodiscard]] InstanceLinks links_for_instance();

  const Config& config_;
  Storage& storage_;
  Standing& standing_;
  Links& links_;
  Repairs& repairs_;
  std::unique_ptr<Instance> instance_;
  mutable Mutex door_mutex_;  // Held while a standby's clients are let in, or anyone's are shut out.
  std::atomic<bool> clients_in_ = false;
  mutable Mutex permitted_mutex_;
  std::map<std::string, Incarnation> permitted_ GUARDED_BY(permitted_mutex_);
};

}  // namespace tideline
