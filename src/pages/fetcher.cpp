#include "pages/fetcher.h"

#include "base/memory.h"
#include "pages/frame.h"

namespace tideline {
namespace {

constexpr std::size_t kMostThreads = 64;
constexpr Duration kLookGap = 20ms;
// A start reads most of these, one after another.
constexpr std::uint64_t kWellKnownPages = 32;

Result<> restore_pages(AbsentPages& absent, PageOrigin& origin, const std::vector<PageId>& pages,
                       const std::stop_token& stop) {
  const AlignedBuffer buffer(pages.size() * kPageBytes, AlignedBuffer::Pages::kSmall);
  std::vector<PageId> wanted;
  std::vector<PageBuffer> fetched;
  for (const PageId page : pages) {
    if (!TRY(absent.is_absent(page))) continue;
    wanted.push_back(page);
    fetched.push_back({page, buffer.data() + fetched.size() * kPageBytes});
  }
  if (wanted.empty()) return {};
  TRY(origin.read(wanted, buffer.span(), stop));
  return absent.store(fetched);
}

}  // namespace

Fetcher::Fetcher(Words words, Serve serve, std::stop_token interruption)
    : words_(words), serve_(std::move(serve)), interruption_(std::move(interruption)) {
  const MutexLock lock(mutex_);
  add_thread();
}

Fetcher::~Fetcher() {
  std::vector<Task> threads;  // Joined once the mutex is free.
  const MutexLock lock(mutex_);
  closing_ = true;
  threads.swap(threads_);
  for (const Task& thread : threads) thread.request_stop();
}

std::unique_ptr<Fetcher> Fetcher::of_absent_pages(AbsentPages& absent, PageOrigin& origin,
                                                  std::stop_token interruption) {
  auto made = std::make_unique<Fetcher>(
      Words{"has not been restored yet", "the repository has not answered in time"},
      std::bind_front(restore_pages, std::ref(absent), std::ref(origin)), std::move(interruption));
  absent.fetch_with([&fetcher = *made](std::vector<PageId> pages) {
    if (number_of(pages.front()) < kWellKnownPages) {
      for (std::uint64_t page = 0; page < kWellKnownPages; ++page) pages.push_back(PageId{page});
      sort_and_deduplicate(pages);
    }
    return fetcher.fetch(std::move(pages));
  });
  return made;
}

std::shared_ptr<Fetcher::Request> Fetcher::request_for(std::vector<PageId> pages) {
  const MutexLock lock(mutex_);
  const auto [known, is_new] = unanswered_.try_emplace(pages);
  if (std::shared_ptr<Request> shared = known->second.lock()) return shared;
  if (is_new) queue_.push_back(pages);
  auto request = std::make_shared<Request>(std::move(pages));
  known->second = request;
  requested_.notify_one();
  return request;
}

Result<> Fetcher::await(const Request& request) const {
  const auto failure = [&](std::string_view why) {
    return fail(ErrorCode::kIo, "page {} {}, and cannot be fetched: {}", number_of(request.pages.front()),
                words_.lack, why);
  };
  const Waiting waiting(Wait::kRead);
  for (const Instant deadline = now() + kPatience; !request.outcome.wait_until(now() + kLookGap);) {
    if (interruption_.stop_requested()) return fail(ErrorCode::kStopped, "the page cache is closing");
    if (const auto check_interrupt = Reading::of_this_task().check_interrupt.lock())
      TRY((*check_interrupt)());
    if (now() > deadline) return failure(words_.silence);
  }
  const Result<> outcome = request.outcome.get();
  return outcome ? outcome : failure(outcome.error().message);
}

void Fetcher::add_thread() {
  ++idle_;
  threads_.push_back(start_task("page-fetcher", std::bind_front(&Fetcher::run, this)));
}

void Fetcher::run(const std::stop_token& stop) {
  set_disk_urgency(Urgency::kMiss);
  MutexLock lock(mutex_);
  while (requested_.wait(lock, stop, [this]() REQUIRES(mutex_) { return !queue_.empty(); }) && !closing_) {
    const auto entry = unanswered_.find(queue_.front());
    queue_.pop_front();
    if (const std::shared_ptr<Request> request = entry->second.lock()) {
      // Not by a session, whose thread may have a low priority to pass on.
      if (--idle_ == 0 && threads_.size() < kMostThreads) add_thread();
      lock.unlock();
      Result<> outcome = serve_(request->pages, stop);
      lock.lock();
      ++idle_;
      request->outcome.keep(std::move(outcome));
    }
    unanswered_.erase(entry);
  }
}

}  // namespace tideline
