#pragma once

#include <deque>
#include <map>

#include "pages/absent_pages.h"
#include "pages/page_origin.h"
#include "runtime/promise.h"
#include "runtime/task.h"

namespace tideline {

// Fetches the absent pages that readers of the files need. It has threads of its own, so a session that waits
// holds up no other, and heeds a cancel. A failure is always kIo, since it says nothing about this node.
class Fetcher {
 public:
  // Waits end once `interruption` is requested.
  Fetcher(AbsentPages& absent, PageOrigin& origin, std::stop_token interruption);
  Fetcher(const Fetcher&) = delete;
  Fetcher& operator=(const Fetcher&) = delete;
  ~Fetcher();

 private:
  struct Request {
    std::vector<PageId> pages;
    Promise<Result<>> outcome;
  };

  Result<> fetch(std::vector<PageId> pages);
  // Sessions that need the same pages share one.
  std::shared_ptr<Request> request_for(std::vector<PageId> pages);
  Result<> await(const Request& request) const;
  Result<> serve(const std::vector<PageId>& pages, const std::stop_token& stop);
  void add_thread() REQUIRES(mutex_);
  void run(const std::stop_token& stop);

  AbsentPages& absent_;
  PageOrigin& origin_;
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
