// Where Linux and OpenSSL do not do what one would think.
#include <dlfcn.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <thread>

#include "base/certificates.h"
#include "base/logging.h"
#include "base/memory.h"
#include "base/openssl.h"
#include "runtime/address_space.h"
#include "runtime/background_log.h"
#include "runtime/fixture.h"
#include "runtime/net_socket.h"
#include "runtime/sanitizers.h"
#include "runtime/uring.h"

namespace {

std::atomic<bool> refuses_reads = false;

// Calls liburing, and then answers as some SCSI disks do.
template <class... Arguments>
int exchange(const char* name, io_uring* ring, Arguments... arguments) {
  const int status =
      reinterpret_cast<int (*)(io_uring*, Arguments...)>(dlsym(RTLD_NEXT, name))(ring, arguments...);
  unsigned head = 0;
  io_uring_cqe* reply = nullptr;
  io_uring_for_each_cqe(ring, head, reply) {
    if (refuses_reads && reply->res == tideline::kDirectAlignment) reply->res = -EAGAIN;
  }
  return status;
}

}  // namespace

extern "C" int io_uring_submit_and_get_events(io_uring* ring) { return exchange(__func__, ring); }
extern "C" int io_uring_submit_and_wait_timeout(io_uring* ring, io_uring_cqe** cqe_ptr, unsigned wait_nr,
                                                __kernel_timespec* ts, sigset_t* sigmask) {
  return exchange(__func__, ring, cqe_ptr, wait_nr, ts, sigmask);
}

namespace tideline {
namespace {

std::pair<net::Socket, net::Socket> socket_pair() {
  std::array<int, 2> ends{};
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0);
  return {net::Socket(ends[0]), net::Socket(ends[1])};
}

TEST(Ring, DoesNotTakeAHalfClosedSocketForWritable) {
  const auto ends = socket_pair();
  Bytes piece(kMiB, 'x');
  while (send(ends.first.descriptor(), piece.data(), piece.size(), MSG_DONTWAIT) > 0) {
  }
  shutdown(ends.second.descriptor(), SHUT_WR);
  on_light_tasks(1, [&](std::size_t) {
    EXPECT_TRUE(fails_with(ends.first.wait(POLLOUT, now() + 20ms), ErrorCode::kTimeout));
    const Task reader = start_task("reader", [&](const std::stop_token&) {
      while (recv(ends.second.descriptor(), piece.data(), piece.size(), MSG_DONTWAIT) > 0) {
      }
    });
    EXPECT_TRUE(ends.first.wait(POLLOUT, kNever));
  });
}

TEST(Ring, IsNotUsedIfItCannotBeEntered) {
  std::jthread([] {
    ASSERT_TRUE(refuse_system_call(SYS_io_uring_enter, EPERM));
    EXPECT_EQ(Uring::create(1, Uring::Use::kAnyThread), nullptr);
    EXPECT_EQ(Uring::create(1, Uring::Use::kThisThread), nullptr);
  });
}

TEST(Ring, LeavesAReadThatItRefusesToThePlainCall) {
  const ScratchDir folder;
  const File file = must(File::open(folder.path() / "file", {.create = true, .direct = true}));
  const AlignedBuffer block(kDirectAlignment);
  std::ranges::fill(block.span(), 'x');
  must(file.write_at(0, view_of(block.span())));
  std::ranges::fill(block.span(), 0);
  refuses_reads = true;
  on_light_tasks(1, [&](std::size_t) { EXPECT_TRUE(file.read_at(0, block.span())); });
  refuses_reads = false;
  EXPECT_EQ(view_of(block.span()), Bytes(kDirectAlignment, 'x'));
}

TEST(Tls, HearsACloseThatCameWithTheLastData) {
  const ScratchDir folder;
  const Identity own = must(make_authority("test"));
  const TlsFiles files{{}, folder.path() / "certificate", folder.path() / "key"};
  must(replace_file(files.certificate, own.certificate));
  must(replace_file(files.key, own.key));
  const auto tls = must(TlsContext::load(files));
  const auto ends = socket_pair();
  const openssl::Owned<SSL_CTX, SSL_CTX_free> settings(SSL_CTX_new(TLS_client_method()));
  const openssl::Owned<SSL, SSL_free> client(SSL_new(settings.get()));
  SSL_set_fd(client.get(), ends.second.descriptor());
  std::jthread connecting([&] { SSL_connect(client.get()); });
  const auto server = must(net::TlsChannel::start(ends.first, *tls, nullptr, kNever));
  connecting.join();

  SSL_write(client.get(), "last", 4);
  SSL_shutdown(client.get());
  Bytes got(100, '\0');
  EXPECT_EQ(must(server->read_some(got, kNever)), 4);
  EXPECT_TRUE(fails_with(server->read_some(got, now() + 60s), ErrorCode::kUnavailable));
}

TEST(LightTask, IsRefusedBeforeItsStackTakesTheLastMapping) {
  if (TIDELINE_ASAN || TIDELINE_TSAN || most_mappings() > 100'000 || mappable_bytes() || !has_workers())
    GTEST_SKIP() << "it takes too many stacks";
  const std::stop_source end;
  std::atomic<std::size_t> ended = 0;
  const auto wait = [&] {
    sleep_for(1h, end.get_token());
    ++ended;
  };
  std::size_t started = 0;
  while (start_light_task(wait)) ++started;
  std::vector<AlignedBuffer> buffers;  // A mapping that fails ends the process. Unlike ones are not joined.
  for (std::size_t i = 0; i < 2 * started; ++i)
    buffers.emplace_back(kDirectAlignment,
                         i % 2 == 0 ? AlignedBuffer::Pages::kSmall : AlignedBuffer::Pages::kHuge);
  EXPECT_GT(started, most_mappings() / 6);
  end.request_stop();
  while (ended < started || !start_light_task([] {})) sleep_for(1ms);
}

TEST(LightTask, IsRefusedBeforeItsStackTakesTheLastMemory) {
  rlimit before{};
  getrlimit(RLIMIT_DATA, &before);
  rlimit limit{std::min<rlim_t>(before.rlim_max, INT64_MAX - 1), before.rlim_max};
  setrlimit(RLIMIT_DATA, &limit);
  limit.rlim_cur -= mappable_bytes().value() - 4 * kGiB;
  setrlimit(RLIMIT_DATA, &limit);

  const std::stop_source end;
  int started = 0;
  while (started < 1000 && start_light_task([stop = end.get_token()] { sleep_for(1h, stop); })) ++started;
  EXPECT_GT(started, 10);
  EXPECT_GT(mappable_bytes().value(), 512 * kMiB);
  end.request_stop();
  while (!start_light_task([] {})) sleep_for(1ms);
  setrlimit(RLIMIT_DATA, &before);
}

TEST(Reports, DoNotWaitForStandardErrorAndSayWhatWasDropped) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto flood = [] {
    alarm(60);
    std::array<int, 2> ends{};
    CHECK(pipe(ends.data()) == 0 && dup2(ends[1], STDERR_FILENO) >= 0);
    report_in_background();
    for (int line = 0; line < 4000; ++line) report_info("test.flood", "{:1000}", line);
    Bytes heard;
    for (Bytes piece(kMiB, '\0'); !heard.contains("event=log.dropped");)
      heard.append(piece, 0, read(ends[0], piece.data(), piece.size()));
    _exit(0);
  };
  EXPECT_EXIT(flood(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tideline
