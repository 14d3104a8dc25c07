#pragma once

#include <deque>
#include <map>

#include "pages/absent_pages.h"
#include "pages/page_origin.h"
#include "runtime/promise.h"
#include "runtime/task.h"

namespace tideline {

// Fetches the pages that readers need and this node lacks. It has threads of its own, so a session that waits
// holds up no other, and heeds a cancel. A failure is always kIo, since it says nothing about this node.
class Fetcher {
 public:
  // The fetch itself goes on, so a later try may find it done.
  static constexpr Duration kPatience = 20s;

  // For errors.
  struct Words {
    std::string_view lack;
    std::string_view silence;
  };
  using Serve = std::function<Result<>(const std::vector<PageId>&, const std::stop_token&)>;

  // Waits end once `interruption` is requested.
  Fetcher(Words words, Serve serve, std::stop_token interruption);
  // One that `absent` uses from then on.
  [[nodiscard]] static std::unique_ptr<Fetcher> of_absent_pages(AbsentPages& absent, PageOrigin& origin,
                                                                std::stop_token interruption);
  Fetcher(const Fetcher&) = delete;
  Fetcher& operator=(const Fetcher&) = delete;
  ~Fetcher();

  // They are sorted.
  [[nodiscard]] Result<> fetch(std::vector<PageId> pages) { return await(*request_for(std::move(pages))); }

 private:
  struct Request {
    std::vector<PageId> pages;
    Promise<Result<>> outcome;
  };

  // Sessions that need the same pages share one.
  std::shared_ptr<Request> request_for(std::vector<PageId> pages);
  Result<> await(const Request& request) const;
  void add_thread() REQUIRES(mutex_);
  void run(const std::stop_token& stop);

  const Words words_;
  const Serve serve_;
  const std::stop_token interruption_;

  Mutex mutex_;
  CondVar requested_;
  std::deque<std::vector<PageId>> queue_ GUARDED_BY(mutex_);
  // Their askers may give up.
  std::map<std::vector<PageId>, std::weak_ptr<Request>> unanswered_ GUARDED_BY(mutex_);
  bool closing_ GUARDED_BY(mutex_) = false;
  std::size_t idle_ GUARDED_BY(mutex_) = 0;
  std::vector<Task> threads_ GUARDED_BY(mutex_);
};

}  // namespace tideline
