// Where a node's member of the shard's own etcd keeps its files: beside the data folder, which an operator
// may empty.
#pragma once

#include "node/config/config.h"

namespace tideline {

[[nodiscard]] Path etcd_data_dir(const Config& config);
// etcd reads its certificate at each handshake. So it gets a copy, which changes only once the node has
// accepted the files. The key is in the same file, so that both change at once.
[[nodiscard]] Path etcd_identity_copy(const Config& config);
// `serve-etcd` leaves here the authority that it started with, since etcd reads that only once.
[[nodiscard]] Path etcd_authority_copy(const Config& config);
// The certificates that the machine knows to be revoked. etcd reads it at each handshake.
[[nodiscard]] Path revocation_list(const Config& config);

// 0.5.0 put them inside a `data_dir` with a final slash. They stay in use there if they cannot be renamed.
// etcd must not run.
[[nodiscard]] Result<> move_etcd_out_of_data_dir(const Config& config);

}  // namespace tideline
