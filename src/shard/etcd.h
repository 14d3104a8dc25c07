// The little of etcd that a shard needs, through its JSON gateway.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "runtime/clock.h"
#include "runtime/net.h"

namespace tideline {

class EtcdTls;

struct EtcdOptions {
  std::vector<std::string> endpoints;  // URLs, tried in turn.
  std::string prefix = "/tideline";
  TlsFiles tls;                         // Each file is optional.
  std::shared_ptr<EtcdTls> loaded_tls;  // Optional, in place of those files.
  std::string user;
  std::string password;
  Duration timeout = 2s;  // About the longest that one endpoint is waited for.
  // Two members must give each answer; see etcd_agreement.h. The members' own addresses must be in reach.
  bool needs_agreement = false;
};

struct EtcdEntry {
  std::string key;
  Bytes value;
  std::int64_t revision = 0;  // Of the key's last change.
  bool operator==(const EtcdEntry&) const = default;
};

struct EtcdMember {
  std::string id;
  std::string peer_url;
  bool started = false;
  std::string name;  // These two are empty until it has started.
  std::string client_url;
  bool learner = false;
};

// Which processes run etcd's members.
struct EtcdProcesses {
  std::size_t members = 0;
  std::vector<std::string>
      running;  // Of the voters that answer, sorted. No two processes have the same name.
  std::map<std::string, std::string> by_member;  // The same, under their members' names.

  [[nodiscard]] bool are_majority() const { return running.size() * 2 > members; }
};

// Thread-safe. Reads are linearizable. A stop request ends a call at once, with kStopped.
class Etcd {
 public:
  static std::unique_ptr<Etcd> connect(EtcdOptions options);
  // In a simulation, what connect() calls.
  static inline std::unique_ptr<Etcd> (*stand_in)(const EtcdOptions& options) = nullptr;
  virtual ~Etcd() = default;

  // As one member has them, which answers on its peer port even without a majority.
  static Result<std::vector<EtcdMember>> members_known_to(const std::string& peer_url, const TlsFiles& tls,
                                                          Duration patience);

  // Later calls connect anew, and so also show new certificates.
  virtual void set_password(std::string password) = 0;

  // kNotFound when the key is absent.
  [[nodiscard]] virtual Result<EtcdEntry> get(const std::string& key, const std::stop_token& stop = {}) = 0;
  [[nodiscard]] virtual Result<std::vector<EtcdEntry>> list(const std::string& prefix) = 0;

  // Stores `value` if the key's revision is still `expected` (0: absent), and gives the new revision.
  // Finding `value` already there is success. kConflict means that the key has another revision, so this
  // write cannot happen later. After any other error it may have happened, and unless is_refusal(), may
  // happen later.
  [[nodiscard]] virtual Result<std::int64_t> swap(const std::string& key, std::int64_t expected,
                                                  ByteView value, const std::stop_token& stop = {}) = 0;

  // etcd stores the write that takes it over its quota, and refuses it too.
  [[nodiscard]] static bool is_refusal(const Error& error) {
    return error.code == ErrorCode::kDiskFull || error.code == ErrorCode::kDenied;
  }

  // What reads do not show, but would stop a failover: endpoints that do not answer, and alarms, such
  // as that of a full quota, under which etcd takes no write. It asks every endpoint, and tries a write of
  // `key` that cannot take effect.
  [[nodiscard]] virtual std::vector<std::string> troubles(const std::string& key,
                                                          const std::stop_token& stop = {}) = 0;

  [[nodiscard]] virtual EtcdProcesses processes(const std::stop_token& stop) = 0;
  // How many connections have brought an answer so far. A rise hints at a new process, and proves nothing.
  [[nodiscard]] virtual std::uint64_t connections() const { return 0; }

  [[nodiscard]] virtual Result<std::vector<EtcdMember>> members(const std::stop_token& stop = {}) = 0;
  // After an error the change may still have happened.
  [[nodiscard]] virtual Result<> add_member(const std::string& peer_url) = 0;
  [[nodiscard]] virtual Result<> remove_member(const EtcdMember& member) = 0;
};

}  // namespace tideline
