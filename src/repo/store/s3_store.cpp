#include "repo/store/s3_store.h"

#include <re2/re2.h>

#include <algorithm>
#include <functional>
#include <pugixml.hpp>
#include <set>
#include <sstream>

#include "base/crypto.h"
#include "base/ids.h"
#include "repo/store/crypto.h"
#include "repo/store/s3_client.h"
#include "runtime/fault.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr std::uint64_t kMinPartBytes = 5 * kMiB;
constexpr std::size_t kPartThreads = 4;
constexpr std::size_t kRequestsAtOnce = 32;
constexpr std::size_t kRemovalsInRequest = 1000;
// Intelligent-Tiering archives nothing that is smaller or younger.
constexpr std::uint64_t kLeastTieredBytes = 128 * kKiB;
constexpr std::chrono::days kLeastArchivedAge(90);

struct Version {
  std::string key;
  std::string id;  // Empty for the object as such.
  std::uint64_t bytes = 0;
};

struct Listed {
  std::uint64_t bytes;
  std::string etag;
};

std::string key_in_error(ByteView reply) {
  pugi::xml_document document;
  document.load_buffer(reply.data(), reply.size());
  return document.child("Error").child_value("Key");
}

std::string text_of(const pugi::xml_document& document) {
  std::ostringstream text;
  document.save(text, "", pugi::format_raw);
  return text.str();
}

// A server that knows no checksums gives the MD5 as the tag, unless it encrypts.
bool vouches_for(const S3Answer& answer, const S3Request& put) {
  if (!answer.crc32c.empty()) return answer.crc32c == put.crc32c;
  std::string digits;
  for (const char byte : md5(put.body)) digits += fmt::format("{:02x}", static_cast<unsigned char>(byte));
  return answer.etag.contains(digits);
}

// Gives the size of the whole object. A server may ignore the range, and send it all.
Result<std::uint64_t> fit_to_range(const S3Answer& answer, ByteRange range, Blob& reply) {
  static const RE2 kRange(R"(bytes (\d+)-\d+/(\d+))");
  std::uint64_t offset = 0;
  std::uint64_t size = reply.size();
  if (answer.content_range.empty()) {
    reply.cut_to(range);
  } else if (!RE2::FullMatch(answer.content_range, kRange, &offset, &size) || offset != range.offset ||
             offset + reply.size() != std::min(range.end(), size)) {
    return fail(ErrorCode::kUnavailable, "the answer is not the range that was asked for; check s3_endpoint");
  }
  return size;
}

// Only pieces and chunks are large enough to go up in parts.
bool is_own_upload(const std::string& key) {
  static const RE2 kOwn(R"(backups/[^/]+/pages/[0-9a-f]{16}(-[0-9a-f]{16}){2})"
                        R"(|log/[0-9a-f-]{67}/[0-9a-f]{16}/[0-9a-f-]{84})");
  return RE2::FullMatch(key, kOwn);
}

class S3Store final : public Store {
 public:
  S3Store(std::unique_ptr<S3Client> client, std::string prefix, std::uint64_t part_bytes)
      : client_(std::move(client)), prefix_(std::move(prefix)), part_bytes_(part_bytes) {}

  Result<> create(const std::stop_token& /*stop*/) override { return {}; }
  Result<> prepare(const std::stop_token& /*stop*/) override { return {}; }

  Result<> put_at_pace(const std::string& key, const Blob& contents, const std::stop_token& stop,
                       Pace /*pace*/) override {
    if (contents.size() > part_bytes_) return put_in_parts(prefix_ + key, contents.view(), stop);
    Blob reply;
    const S3Request request{"PUT", prefix_ + key, {}, contents.view(), true};
    if (vouches_for(TRY(client_->send(request, reply, stop)), request)) return {};
    const Result<> found = get(key, reply, stop);
    if (!found && found.error().code != ErrorCode::kNotFound) return found;
    if (found && reply.view() == contents.view()) return {};
    return fail(ErrorCode::kUnavailable, "{} was accepted, but not stored; check s3_endpoint", key);
  }

  // The copy and the look for its source are one request. If-Match could only name the key that is written.
  Result<> put_beside(const std::string& witness, const std::string& key, const Blob& /*contents*/,
                      const std::stop_token& stop) override {
    S3Request request{
        .method = "PUT", .key = prefix_ + key, .only_if_absent = true, .copy_of = prefix_ + witness};
    pugi::xml_document document;
    auto copied = ask(request, "CopyObjectResult", document, stop);
    // Not every server takes a condition on a copy. At worst the same bytes are stored again.
    request.only_if_absent = false;
    if (!copied && copied.error().code == ErrorCode::kInvalid)
      copied = ask(request, "CopyObjectResult", document, stop);
    TRY(copied);
    return {};
  }

  // Only an answer to this very request is believed. S3 sends an object with the type that was asked for, and
  // names the key that it lacks. Where a server does not, a listing decides.
  Result<> get_range(const std::string& key, Blob& into, const std::stop_token& stop,
                     std::optional<ByteRange> range) override {
    const std::string type = "application/x-tideline-" + random_hex(8);
    S3Request request{"GET", prefix_ + key, {{"response-content-type", type}}};
    if (range) request.headers.push_back(fmt::format("Range: bytes={}-{}", range->offset, range->end() - 1));
    const auto answer = client_->send(request, into, stop);
    if (range && !answer && answer.error().code == ErrorCode::kTooLarge) {
      into.resize(0);
      return {};
    }
    const std::uint64_t size = answer && range ? TRY(fit_to_range(*answer, *range, into)) : into.size();
    if (answer && answer->content_type.starts_with(type)) return {};
    if (!answer &&
        (answer.error().code != ErrorCode::kNotFound || key_in_error(into.view()) == prefix_ + key))
      return fail(answer.error());
    const std::optional<Listed> listed = TRY(look_up(key, stop));
    if (!listed) return fail(ErrorCode::kNotFound, "the bucket has no {}{}", prefix_, key);
    if (answer && listed->bytes == size && answer->etag.contains(listed->etag)) return {};
    return fail(ErrorCode::kUnavailable, "the answer for {} is not what the bucket lists; check s3_endpoint",
                key);
  }

  Result<Listing> list_in_shares(const std::string& folder, const std::stop_token& stop,
                                 std::span<const std::string> shares) override {
    const std::string prefix = folder.empty() ? prefix_ : prefix_ + folder + '/';
    Listing listing;
    if (shares.empty()) listing = TRY(list_share(prefix, "", stop));
    Mutex mutex;
    TRY(parallel_for("s3-list", kRequestsAtOnce, shares.size(), [&](std::size_t share) -> Result<> {
      Listing part = TRY(list_share(prefix, shares[share], stop));
      const std::lock_guard lock(mutex);
      std::ranges::move(part.objects, std::back_inserter(listing.objects));
      std::ranges::move(part.folders, std::back_inserter(listing.folders));
      listing.cold.merge(part.cold);
      return {};
    }));
    std::ranges::sort(listing.objects, {}, &Listing::Object::name);
    std::ranges::sort(listing.folders);
    listing.folders.erase(std::ranges::unique(listing.folders).begin(), listing.folders.end());
    return listing;
  }

  Result<std::uint64_t> remove_all(std::span<const std::string> keys, const std::stop_token& stop) override {
    TRY(fault_point("repo.s3.remove"));
    std::atomic<std::uint64_t> retained = 0;
    const std::size_t requests = (keys.size() + kRemovalsInRequest - 1) / kRemovalsInRequest;
    TRY(parallel_for("s3-remove", kRequestsAtOnce, requests, [&](std::size_t request) -> Result<> {
      const auto rest = keys.subspan(request * kRemovalsInRequest);
      std::set<std::string> group;
      for (const std::string& key : rest.first(std::min(rest.size(), kRemovalsInRequest)))
        group.insert(prefix_ + key);
      // What is hidden first is never listed again, so it would stay for good if this were cut short.
      if (frees_versions_ && TRY(remove_versions(group, true, stop)) == 0) return {};
      if (!TRY(remove_objects(group, stop))) return {};
      const std::uint64_t left = TRY(remove_versions(group, false, stop));
      frees_versions_ = left == 0;
      retained += left;
      return {};
    }));
    return retained.load();
  }

  void use_credentials(const S3Options& options) override { client_->credentials().replace(options); }

  // One page of uploads at a time is enough: it runs with every expiry.
  Result<> sweep(WallTime before, const std::stop_token& stop) override {
    pugi::xml_document document;
    const auto uploads = ask({"GET", "", {{"uploads", ""}, {"prefix", prefix_}}},
                             "ListMultipartUploadsResult", document, stop);
    // Listing uploads is a right of its own, and a bucket's lifecycle rule may do this job instead.
    if (!uploads && uploads.error().code == ErrorCode::kDenied) return {};
    for (const pugi::xml_node upload : TRY(uploads).children("Upload")) {
      const std::string key = upload.child_value("Key");
      // Other programs may upload under the same prefix, above all when it is the bucket's top.
      const bool ours = key.starts_with(prefix_) && is_own_upload(key.substr(prefix_.size()));
      if (!ours || upload.child_value("Initiated") >= format_time(before)) continue;
      (void)call({"DELETE", key, {{"uploadId", upload.child_value("UploadId")}}}, stop);
    }
    return {};
  }

 private:
  Result<> call(const S3Request& request, const std::stop_token& stop) {
    Blob reply;
    TRY(client_->send(request, reply, stop));
    return {};
  }

  // Gives `take` each page of what begins with `prefix`, up to the next slash, while that asks for more.
  Result<> read_listing(const std::string& prefix, const std::stop_token& stop,
                        const std::function<bool(pugi::xml_node)>& take) {
    S3Request request{"GET", "", {{"list-type", "2"}, {"delimiter", "/"}, {"prefix", prefix}}};
    while (true) {
      pugi::xml_document document;
      const pugi::xml_node page = TRY(ask(request, "ListBucketResult", document, stop));
      // A cache in front of some other bucket drops the query.
      if (page.child("Prefix") && page.child_value("Prefix") != prefix)
        return fail(ErrorCode::kUnavailable,
                    "the listing is not the one that was asked for; check s3_endpoint");
      const std::string token = page.child_value("NextContinuationToken");
      if (!take(page) || !page.child("IsTruncated").text().as_bool(!token.empty())) return {};
      if (std::exchange(request.query["continuation-token"], token) == token || token.empty())
        return fail(ErrorCode::kUnavailable, "S3 cut a listing short and gave no way to go on");
    }
  }

  Result<std::optional<Listed>> look_up(const std::string& key, const std::stop_token& stop) {
    std::optional<Listed> listed;
    TRY(read_listing(prefix_ + key, stop, [&](pugi::xml_node page) {
      const pugi::xml_node first = page.child("Contents");
      if (first.child_value("Key") == prefix_ + key) {
        listed = Listed{first.child("Size").text().as_ullong(), first.child_value("ETag")};
      }
      return first.empty();
    }));
    return listed;
  }

  Result<Listing> list_share(const std::string& prefix, const std::string& share,
                             const std::stop_token& stop) {
    const auto name_in = [&](std::string_view key) {
      if (key.ends_with('/')) key.remove_suffix(1);
      return std::string(key.substr(std::min(key.size(), prefix.size())));
    };
    Listing listing;
    std::set<std::string> tiered;
    const std::string old_enough = format_time(wall_now() - kLeastArchivedAge);
    TRY(read_listing(prefix + share, stop, [&](pugi::xml_node page) {
      for (const pugi::xml_node object : page.children("Contents")) {
        std::string name = name_in(object.child_value("Key"));
        const std::string_view tier = object.child_value("StorageClass");
        if (!name.empty() && (tier == "GLACIER" || tier == "DEEP_ARCHIVE")) listing.cold.insert(name);
        const std::uint64_t bytes = object.child("Size").text().as_ullong();
        if (tier == "INTELLIGENT_TIERING" && bytes >= kLeastTieredBytes &&
            object.child_value("LastModified") < old_enough)
          tiered.insert(name);
        if (!name.empty()) listing.objects.push_back({std::move(name), bytes});
      }
      for (const pugi::xml_node inner : page.children("CommonPrefixes")) {
        listing.folders.push_back(name_in(inner.child_value("Prefix")));
      }
      return true;
    }));
    if (!listing.cold.empty() && TRY(were_fetched_back(prefix, listing.cold, stop))) listing.cold.clear();
    if (!tiered.empty() && TRY(are_archived(prefix, tiered, stop))) listing.cold.merge(tiered);
    return listing;
  }

  // A listing does not show the tier, and a read would count as a use. Two stand for their folder.
  Result<bool> are_archived(const std::string& prefix, const std::set<std::string>& names,
                            const std::stop_token& stop) {
    for (const std::string& name : std::set{*names.begin(), *names.rbegin()}) {
      Blob reply;
      const Result<S3Answer> answer = client_->send({"HEAD", prefix + name}, reply, stop);
      if (!answer && answer.error().code != ErrorCode::kNotFound) return fail(answer.error());
      if (answer && answer->in_archive_tier) return true;
    }
    return false;
  }

  // An object keeps its class when it is fetched back, so only a read tells. Two stand for their folder.
  Result<bool> were_fetched_back(const std::string& prefix, const std::set<std::string>& names,
                                 const std::stop_token& stop) {
    for (const std::string& name : std::set{*names.begin(), *names.rbegin()}) {
      Blob contents;
      const Result<> read = get(prefix.substr(prefix_.size()) + name, contents, stop);
      if (!read && read.error().code == ErrorCode::kCorrupt) return false;
      if (!read && read.error().code != ErrorCode::kNotFound) return fail(read.error());
    }
    return true;
  }

  // Leaves in `document` what became of each.
  Result<pugi::xml_node> ask_to_delete(std::span<const Version> versions, pugi::xml_document& document,
                                       const std::stop_token& stop) {
    pugi::xml_document wanted;
    pugi::xml_node list = wanted.append_child("Delete");
    for (const Version& version : versions) {
      pugi::xml_node entry = list.append_child("Object");
      entry.append_child("Key").text().set(version.key.c_str());
      if (!version.id.empty()) entry.append_child("VersionId").text().set(version.id.c_str());
    }
    const std::string body = text_of(wanted);
    return ask({"POST", "", {{"delete", ""}}, body, false, {"Content-MD5: " + to_base64(md5(body))}},
               "DeleteResult", document, stop);
  }

  // Whether the bucket has only hidden them, because it keeps versions.
  Result<bool> remove_objects(const std::set<std::string>& keys, const std::stop_token& stop) {
    std::vector<Version> left;
    for (const std::string& key : keys) left.push_back({key});
    std::atomic<bool> hidden = false;
    pugi::xml_document document;
    // Not every server can remove many at once, and one that can may fail for some.
    if (const auto answer = keys.size() > 1 ? ask_to_delete(left, document, stop) : pugi::xml_node();
        answer) {
      std::set<std::string_view> gone;
      for (const pugi::xml_node deleted : answer->children("Deleted")) {
        gone.insert(deleted.child_value("Key"));
        if (deleted.child("DeleteMarker").text().as_bool()) hidden = true;
      }
      std::erase_if(left, [&](const Version& version) { return gone.contains(version.key); });
    } else if (answer.error().code == ErrorCode::kUnavailable) {
      return fail(answer.error());
    }
    TRY(parallel_for("s3-remove", kPartThreads, left.size(), [&](std::size_t index) -> Result<> {
      Blob reply;
      const auto answer = client_->send({"DELETE", left[index].key}, reply, stop);
      if (!answer && answer.error().code == ErrorCode::kNotFound) return {};
      if (TRY(answer).left_delete_marker) hidden = true;
      return {};
    }));
    return hidden.load();
  }

  // Gives those that stay, by Object Lock or for lack of the right.
  Result<std::vector<Version>> try_to_delete(std::span<const Version> versions, const std::stop_token& stop) {
    std::vector<Version> stay;
    while (!versions.empty()) {
      const auto group = versions.first(std::min(versions.size(), kRemovalsInRequest));
      versions = versions.subspan(group.size());
      pugi::xml_document document;
      const auto answer = ask_to_delete(group, document, stop);
      std::set<std::pair<std::string_view, std::string_view>> gone;
      if (answer || answer.error().code != ErrorCode::kDenied) {
        for (const pugi::xml_node deleted : TRY(answer).children("Deleted")) {
          gone.emplace(deleted.child_value("Key"), deleted.child_value("VersionId"));
        }
      }
      std::ranges::copy_if(group, std::back_inserter(stay),
                           [&](const Version& version) { return !gone.contains({version.key, version.id}); });
    }
    return stay;
  }

  // Gives the bytes that stay, or one for each object if it cannot see them all.
  Result<std::uint64_t> remove_versions(const std::set<std::string>& keys, bool latest_too,
                                        const std::stop_token& stop) {
    const std::string& first = *keys.begin();
    const std::string& last = *keys.rbegin();
    const std::string shared(first.begin(), std::ranges::mismatch(first, last).in1);
    S3Request request{"GET", "", {{"versions", ""}, {"prefix", shared}}};
    if (first.size() > shared.size() + 1) request.query["key-marker"] = first.substr(0, first.size() - 1);
    std::vector<Version> contents;
    std::vector<Version> markers;
    for (bool more = true; more;) {
      pugi::xml_document document;
      const auto page = ask(request, "ListVersionsResult", document, stop);
      if (!page && page.error().code == ErrorCode::kDenied) return keys.size();
      for (const pugi::xml_node entry : TRY(page).children()) {
        const std::string_view kind = entry.name();
        const Version version{entry.child_value("Key"), entry.child_value("VersionId"),
                              entry.child("Size").text().as_ullong()};
        if (!keys.contains(version.key)) continue;
        if (kind == "DeleteMarker") markers.push_back(version);
        if (kind == "Version" && (latest_too || !entry.child("IsLatest").text().as_bool()))
          contents.push_back(version);
      }
      const std::string next = page->child_value("NextKeyMarker");
      const bool cut = page->child("IsTruncated").text().as_bool(!next.empty());
      // Removing the markers of versions that were not listed would bring those back.
      if (cut && next.empty()) return keys.size();
      more = cut && next <= last;
      request.query["key-marker"] = next;
      request.query["version-id-marker"] = page->child_value("NextVersionIdMarker");
    }
    std::uint64_t retained = 0;
    for (const Version& version : TRY(try_to_delete(contents, stop))) {
      retained += version.bytes;
      // Without its marker the object would be back.
      std::erase_if(markers, [&](const Version& marker) { return marker.key == version.key; });
    }
    TRY(try_to_delete(markers, stop));
    return retained;
  }

  // A reply that is cut short or is not S3's must never pass for an empty one.
  Result<pugi::xml_node> ask(const S3Request& request, const char* root, pugi::xml_document& document,
                             const std::stop_token& stop) {
    Blob reply;
    TRY(client_->send(request, reply, stop));
    if (document.load_buffer(reply.data(), reply.size()) && document.child(root)) return document.child(root);
    return fail(ErrorCode::kUnavailable, "the reply is no {}; check that s3_endpoint is an S3 server", root);
  }

  Result<> put_in_parts(const std::string& key, ByteView contents, const std::stop_token& stop) {
    pugi::xml_document document;
    const std::string upload =
        TRY(ask({"POST", key, {{"uploads", ""}}, {}, false, {"x-amz-checksum-algorithm: CRC32C"}},
                "InitiateMultipartUploadResult", document, stop))
            .child_value("UploadId");
    auto stored = send_parts(key, upload, contents, stop);
    if (!stored) (void)call({"DELETE", key, {{"uploadId", upload}}}, stop);
    return stored;
  }

  Result<> send_parts(const std::string& key, const std::string& upload, ByteView contents,
                      const std::stop_token& stop) {
    std::vector<std::string> etags((contents.size() + part_bytes_ - 1) / part_bytes_);
    TRY(parallel_for("s3-part", kPartThreads, etags.size(), [&](std::size_t part) -> Result<> {
      Blob reply;
      const S3Request request{"PUT",
                              key,
                              {{"partNumber", std::to_string(part + 1)}, {"uploadId", upload}},
                              contents.substr(part * part_bytes_, part_bytes_)};
      etags[part] = TRY(client_->send(request, reply, stop)).etag;
      return {};
    }));
    TRY(fault_point("repo.s3.before_completion"));

    pugi::xml_document document;
    pugi::xml_node parts = document.append_child("CompleteMultipartUpload");
    for (std::size_t part = 0; part < etags.size(); ++part) {
      pugi::xml_node entry = parts.append_child("Part");
      entry.append_child("PartNumber").text().set(part + 1);
      entry.append_child("ETag").text().set(etags[part].c_str());
      entry.append_child("ChecksumCRC32C")
          .text()
          .set(crc32c_text(contents.substr(part * part_bytes_, part_bytes_)).c_str());
    }
    const std::string body = text_of(document);
    TRY(ask({"POST", key, {{"uploadId", upload}}, body, true}, "CompleteMultipartUploadResult", document,
            stop));
    return {};
  }

  const std::unique_ptr<S3Client> client_;
  const std::string prefix_;  // Empty, or ends with a slash.
  const std::uint64_t part_bytes_;
  std::atomic<bool> frees_versions_ = false;  // The bucket has versions, and the last ones could be deleted.
};

}  // namespace

Result<std::unique_ptr<Store>> open_s3_store(std::string_view place, const S3Options& options) {
  const std::string bucket(place.substr(0, place.find('/')));
  std::string prefix;
  for (const Path& part : Path(place.substr(bucket.size())).relative_path()) {
    const std::string name = part;
    if (name == "." || name == ".." || std::ranges::any_of(name, [](unsigned char c) { return c < ' '; })) {
      return fail(ErrorCode::kInvalid, "an S3 prefix cannot hold \".\", \"..\" or control characters");
    }
    if (!name.empty()) prefix += name + '/';
  }
  auto client = TRY(S3Client::open(bucket, options));
  return std::make_unique<S3Store>(std::move(client), prefix, std::max(options.part_bytes, kMinPartBytes));
}

}  // namespace tideline::repo
