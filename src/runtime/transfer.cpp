// read_all() and write_all() of file.h.
#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cerrno>
#include <cstdlib>
#include <memory>
#include <mutex>

#include "runtime/device.h"
#include "runtime/file_system.h"
#include "runtime/sanitizers.h"
#include "runtime/sync.h"
#include "runtime/worker.h"

namespace tideline {
namespace {

constexpr std::size_t kMostAtOnce = 128;

using Results = boost::container::small_vector<int, 16>;

// Does the rest of a transfer of which `done` bytes are through. This also names any error.
Result<> finish(const Transfer& transfer, std::size_t done, bool writing) {
  std::uint64_t offset = transfer.offset;
  for (const iovec& part : transfer.parts) {
    const std::size_t skipped = std::min(done, part.iov_len);
    const ByteSpan rest(static_cast<char*>(part.iov_base) + skipped, part.iov_len - skipped);
    if (!rest.empty() && writing) {
      TRY(transfer.file->write_at(offset + skipped, view_of(rest)));
    } else if (!rest.empty()) {
      std::ranges::fill(rest.subspan(TRY(transfer.file->read_at(offset + skipped, rest))), 0);
    }
    done -= skipped;
    offset += part.iov_len;
  }
  return {};
}

void prepare(io_uring_sqe& request, const Transfer& transfer, bool writing) {
  io_uring_prep_rw(writing ? IORING_OP_WRITEV : IORING_OP_READV, &request, transfer.file->descriptor(),
                   transfer.parts.data(), transfer.parts.size(), transfer.offset);
}

void run_plainly(std::span<const Transfer> transfers, bool writing, std::span<int> results) {
  for (std::size_t index = 0; index < transfers.size(); ++index) {
    const auto& [file, offset, parts] = transfers[index];
    results[index] = static_cast<int>((writing ? pwritev : preadv)(
        file->descriptor(), parts.data(), static_cast<int>(parts.size()), static_cast<off_t>(offset)));
  }
}

void run_in(Uring& ring, std::span<const Transfer> transfers, bool writing, std::span<int> results) {
  for (std::size_t index = 0; index < transfers.size(); ++index) {
    io_uring_sqe& request = ring.new_request();
    prepare(request, transfers[index], writing);
    request.user_data = index;
  }
  for (std::size_t left = transfers.size(); left > 0;) {
    ring.exchange(left);
    ring.collect([&](std::uint64_t index, int result) {
      results[index] = result;
      --left;
    });
  }
}

bool rings_allowed() {
  if (TIDELINE_TSAN) return false;  // The sanitizer cannot see what the kernel does through a ring.
  // Not for speed: with TIDELINE_IO=sync a test can intercept writes, to lose or tear the unsynced ones.
  const char* setting = std::getenv("TIDELINE_IO");  // NOLINT(concurrency-mt-unsafe)
  return setting == nullptr || std::string_view(setting) != "sync";
}

std::size_t size_of(const Transfer& transfer) {
  std::size_t bytes = 0;
  for (const iovec& part : transfer.parts) bytes += part.iov_len;
  return bytes;
}

std::size_t size_of(std::span<const Transfer> transfers) {
  std::size_t bytes = 0;
  for (const Transfer& transfer : transfers) bytes += size_of(transfer);
  return bytes;
}

// A ring hands each transfer of a tmpfs to a thread of the kernel, which costs more than a short copy.
bool is_short_copy(std::span<const Transfer> transfers) {
  return transfers.front().file->device().in_memory() && size_of(transfers) <= kMiB;
}

// Rings are lent out, so that threads that come and go do not each make one.
void run_at_once(std::span<const Transfer> transfers, bool writing, std::span<int> results) {
  static const bool allowed = rings_allowed();
  if (is_short_copy(transfers)) return run_plainly(transfers, writing, results);
  if (LightStrand* light = Strand::current().light(); light != nullptr && (allowed || !writing)) {
    light->run_requests(results, [&](std::size_t index, io_uring_sqe& request) {
      prepare(request, transfers[index], writing);
    });
    return;
  }
  if (transfers.size() == 1 || !allowed) return run_plainly(transfers, writing, results);

  static Mutex mutex;
  static auto* const idle = new std::vector<std::unique_ptr<Uring>>;
  std::unique_ptr<Uring> ring;
  if (const std::lock_guard lock(mutex); !idle->empty()) {
    ring = std::move(idle->back());
    idle->pop_back();
  }
  if (!ring) ring = Uring::create(kMostAtOnce, Uring::Use::kAnyThread);
  if (!ring) return run_plainly(transfers, writing, results);
  run_in(*ring, transfers, writing, results);
  const std::lock_guard lock(mutex);
  idle->push_back(std::move(ring));
}

Result<> run(std::span<const Transfer> transfers, bool writing) {
  constexpr std::size_t kRequestBytes = 8 * kKiB;  // A request costs a disk about as much as this many bytes.
  if (transfers.empty()) return {};
  Device& device = transfers.front().file->device();
  const Urgency urgency = transfers.front().file->urgency_of(size_of(transfers));
  const std::size_t most = std::min(kMostAtOnce, device.piece_transfers());
  for (std::size_t count = 0; !transfers.empty(); transfers = transfers.subspan(std::exchange(count, 0))) {
    std::size_t cost = 0;
    // Never past a piece, or a second would not fit into the window.
    for (const std::size_t piece = device.piece_bytes(urgency); count < std::min(transfers.size(), most);
         ++count) {
      const std::size_t more = cost + kRequestBytes + size_of(transfers[count]);
      if (count > 0 && more > piece) break;
      cost = more;
    }
    Results results(count);
    {
      const Device::Turn turn(device, urgency, cost, count, writing);
      FileSystem::current().transfer(transfers.first(count), writing, {results.data(), count});
    }
    for (std::size_t index = 0; index < count; ++index)
      TRY(finish(transfers[index], std::max(results[index], 0), writing));
  }
  return {};
}

}  // namespace

void transfer_natively(std::span<const Transfer> transfers, bool writing, std::span<int> results) {
  run_at_once(transfers, writing, results);
}

Result<> read_all(std::span<const Transfer> transfers) { return run(transfers, false); }
Result<> write_all(std::span<const Transfer> transfers) { return run(transfers, true); }

}  // namespace tideline
