#include "node/archiving/sql_check.h"

#include <fmt/format.h>

#include "log/data_folder.h"
#include "pages/pages.h"
#include "runtime/sync.h"
#include "sql/engine.h"
#include "txn/database.h"

namespace tideline {
namespace {

constexpr std::uint32_t kBooleanType = 16;
constexpr std::size_t kMaxRowsShown = 20;

// Stands where a connection would, and judges the rows.
class CheckingClient final : public sql::Client {
 public:
  explicit CheckingClient(std::function<void(const std::string&)> show) : show_(std::move(show)) {}

  [[nodiscard]] std::size_t statement() const { return completed_ + 1; }
  [[nodiscard]] const std::optional<std::string>& failure() const { return failure_; }

  Result<> row_description(std::span<const sql::ColumnDescription> columns) override {
    columns_.assign(columns.begin(), columns.end());
    rows_ = 0;
    return {};
  }

  Result<> data_row(ByteView body) override {
    Decoder in(body.substr(sizeof(std::int16_t)));
    std::vector<std::string> shown;
    for (const sql::ColumnDescription& column : columns_) {
      const auto length = std::byteswap(in.get<std::int32_t>());
      const ByteView value = length < 0 ? "NULL" : in.get_raw(length);
      shown.push_back(fmt::format("{}={}", column.name, value.substr(0, 200)));
      if (column.type_oid == kBooleanType && value != "t") {
        failure_ = fmt::format("\"{}\" is {}", column.name, length < 0 ? "NULL" : "false");
        return fail(ErrorCode::kCancelled, "a check failed");
      }
    }
    if (++rows_ <= kMaxRowsShown) show_(fmt::format("Check {}: {}", statement(), fmt::join(shown, ", ")));
    return {};
  }

  Result<> command_complete(std::string_view /*tag*/) override {
    ++completed_;
    return {};
  }
  Result<> empty_query() override { return fail(ErrorCode::kInvalid, "the file holds no statement"); }
  void notice(const sql::Diagnostic& /*notice*/) override {}
  void parameter_status(std::string_view /*name*/, std::string_view /*value*/) override {}
  [[nodiscard]] std::uint64_t arrivals() const override { return 0; }  // It asks no standby.
  void disconnect() override {}

  Result<> copy_in_start(sql::WireFormat /*format*/, std::size_t /*columns*/) override { return no_copy(); }
  Result<std::optional<ByteView>> copy_in_read() override { return no_copy(); }
  Result<> copy_out_start(sql::WireFormat /*format*/, std::size_t /*columns*/) override { return no_copy(); }
  Result<> copy_out_data(ByteView /*data*/) override { return no_copy(); }
  Result<> copy_out_done() override { return no_copy(); }

 private:
  static std::unexpected<Error> no_copy() { return fail(ErrorCode::kUnsupported, "a check cannot use COPY"); }

  const std::function<void(const std::string&)> show_;
  std::vector<sql::ColumnDescription> columns_;
  std::size_t rows_ = 0;
  std::size_t completed_ = 0;
  std::optional<std::string> failure_;
};

}  // namespace

Result<> run_sql_checks(const Config& config, const Path& data_dir, const std::string& sql,
                        const std::function<void(const std::string&)>& show, const std::stop_token& stop) {
  const auto control = TRY(Control::open(data_dir));
  const auto log = TRY(Log::open(*control, {}));
  const auto cache = TRY(PageCache::open(*control, *log, {.cache_bytes = config.cache_size}));
  txn::Database database(*cache, {});
  const auto engine = TRY(sql::Engine::open(database, {.temporary_dir = data_dir / data_folder::kTemporary}));
  if (!TRY(engine->find_role(config.superuser))) {
    return fail(ErrorCode::kInvalid, "the restored copy has no role {}; name one with --set superuser=NAME",
                config.superuser);
  }
  CheckingClient client(show);
  const auto session = engine->connect({.user = config.superuser, .database = config.database}, client);
  if (!session) return fail(ErrorCode::kInvalid, "{}", session.error().message);
  const OnStop cancel(stop, [&] { (*session)->cancel(); });
  const sql::Outcome<> outcome = (*session)->query(sql);
  if (outcome && !client.failure()) return {};
  return fail(ErrorCode::kInvalid, "statement {} of the checks: {}", client.statement(),
              client.failure() ? *client.failure() : outcome.error().message);
}

}  // namespace tideline
