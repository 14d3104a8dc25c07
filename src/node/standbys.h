#pragma once

#include "replication/sender.h"
#include "shard/record.h"

namespace tideline {

// A node streams under its name and its address. A replaced node that is still running, and has not
// heard of it, is then not counted in its successor's place, where no fence would reach it.
[[nodiscard]] inline std::string stream_name(const std::string& name, const Address& peer) {
  return name + '@' + peer.to_string();
}

[[nodiscard]] inline std::vector<std::string> stream_names(const ShardRecord& record, const Names& names) {
  std::vector<std::string> streams;
  for (const std::string& name : names) {
    if (const Member* member = record.member(name)) streams.push_back(stream_name(name, member->peer));
  }
  return streams;
}

// The members that have streamed from `sender`, by their plain names.
[[nodiscard]] inline std::vector<StandbyProgress> standbys_of(const ShardRecord& record,
                                                              const LogSender& sender) {
  std::vector<StandbyProgress> members;
  for (StandbyProgress& standby : sender.standbys()) {
    for (const Member& member : record.members) {
      if (standby.name != stream_name(member.name, member.peer)) continue;
      standby.name = member.name;
      members.push_back(standby);
      break;
    }
  }
  return members;
}

}  // namespace tideline
