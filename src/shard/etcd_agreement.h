// Raft does not mend a member of etcd that an older disk and a laggard have outvoted. That member goes on
// answering from data which the others do not have, and nothing in one answer shows it. So what the shard's
// own etcd holds is what two of its members say.
#pragma once

#include <functional>

#include "shard/etcd.h"

namespace tideline {

struct KeyRange {
  std::string from;
  std::string until;       // Empty for the one key `from`.
  std::int64_t as_of = 0;  // A revision; 0 for the newest.

  static KeyRange under(const std::string& prefix) { return {prefix, prefix + '\xff'}; }
};

// One member's answer to a linearizable read.
struct EtcdReading {
  std::string member;
  std::int64_t revision = 0;  // Of its whole store.
  std::vector<EtcdEntry> entries;

  // kNotFound if there is none.
  [[nodiscard]] Result<EtcdEntry> entry_of(const std::string& key) &&;
  // What Etcd::swap() gives, if this was read once etcd had decided on it.
  [[nodiscard]] Result<std::int64_t> outcome_of_swap(const std::string& key, ByteView value) const;
};

// An Etcd that takes the word of whichever of its endpoints answers.
class EtcdGateway : public Etcd {
 public:
  [[nodiscard]] virtual Result<EtcdReading> read(const KeyRange& keys, const std::stop_token& stop) = 0;
};
using OpenGateway = std::function<std::unique_ptr<EtcdGateway>(EtcdOptions)>;

// Reads ask all members at once, so one that is silent costs no time.
[[nodiscard]] std::unique_ptr<Etcd> connect_with_agreement(EtcdOptions options, OpenGateway open);

}  // namespace tideline
