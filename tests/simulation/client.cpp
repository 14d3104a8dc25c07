#include "simulation/client.h"

#include <algorithm>
#include <map>

#include "base/crypto.h"
#include "base/scram.h"

namespace tideline::simulation {
namespace {

using namespace std::string_literals;

Bytes number(std::uint32_t value) { return Bytes(bytes_of(std::byteswap(value))); }

Error error_in(ByteView fields) {
  std::map<char, ByteView> by_code;
  for (std::size_t end = fields.find('\0'); end > 0; end = fields.find('\0')) {
    by_code[fields.front()] = fields.substr(1, end - 1);
    fields.remove_prefix(end + 1);
  }
  return {by_code['S'] == "ERROR" ? ErrorCode::kInvalid : ErrorCode::kUnavailable,
          fmt::format("{} {}", by_code['C'], by_code['M'])};
}

std::vector<std::string> row_in(ByteView body) {
  Decoder in(body);
  std::vector<std::string> row(std::byteswap(in.get<std::uint16_t>()));
  for (std::string& value : row) value = in.get_raw(std::max(std::byteswap(in.get<std::int32_t>()), 0));
  return row;
}

const Bytes& salted(const std::string& password, const Bytes& salt) {
  static std::map<Bytes, Bytes> known;
  if (!known.contains(salt)) known[salt] = pbkdf2_sha256(password, salt, ScramVerifier::kIterations);
  return known[salt];
}

}  // namespace

Result<Client> Client::connect(const Config& node, Duration patience) {
  Client client;
  client.deadline_ = deadline_in(patience);
  client.stream_ = TRY(Stream::connect(node.client_address, client.deadline_));
  TRY(client.log_in(node));
  return client;
}

Result<> Client::log_in(const Config& node) {
  TRY(send("", number(3 << 16) + "user\0"s + node.superuser + "\0database\0"s + node.database + "\0\0"s));
  const auto challenge = [&]() -> Result<Bytes> {
    const Message message = TRY(receive());
    if (message.type == 'E') return fail(error_in(message.body));
    return message.body.substr(sizeof(std::uint32_t));
  };
  TRY(challenge());
  const std::string first = "n=,r=nonce";
  TRY(send("p", "SCRAM-SHA-256\0"s + number(first.size() + 3) + "n,," + first));
  const std::string answer = TRY(challenge());
  const std::size_t salt_at = answer.find(",s=");
  const Bytes salt = *from_base64(answer.substr(salt_at + 3, answer.find(",i=") - salt_at - 3));
  const std::string last = "c=biws," + answer.substr(0, salt_at);
  Bytes proof = hmac_sha256(salted(node.superuser_password.value, salt), "Client Key");
  const Bytes signature = hmac_sha256(sha256(proof), first + "," + answer + "," + last);
  std::ranges::transform(proof, signature, proof.begin(), std::bit_xor<char>());
  TRY(send("p", last + ",p=" + to_base64(proof)));
  TRY(read_until_ready());
  return {};
}

Result<Client::Rows> Client::query(std::string_view sql, Duration patience) {
  TRY(send_query(sql, patience));
  return read_until_ready();
}

Result<> Client::send_query(std::string_view sql, Duration patience) {
  deadline_ = deadline_in(patience);
  return send("Q", Bytes(sql) + '\0');
}

Result<Client::Rows> Client::read_answer(Duration patience) {
  deadline_ = deadline_in(patience);
  return read_until_ready();
}

Result<> Client::send(std::string_view type, ByteView body) {
  return stream_->write(Bytes(type) + number(body.size() + 4) + Bytes(body), deadline_);
}

Result<Client::Message> Client::receive() {
  std::array<char, 5> header{};
  TRY(stream_->read_exactly(header, deadline_));
  Message message{header[0], Bytes(std::byteswap(load<std::uint32_t>(&header[1])) - 4, '\0')};
  TRY(stream_->read_exactly(message.body, deadline_));
  return message;
}

Result<Client::Rows> Client::read_until_ready() {
  Result<Rows> rows;
  while (true) {
    const Message message = TRY(receive());
    if (message.type == 'Z') return rows;
    if (message.type == 'D') rows->push_back(row_in(message.body));
    if (message.type == 'C') tag_ = message.body.substr(0, message.body.find('\0'));
    if (message.type == 'E') rows = fail(error_in(message.body));
    if (!rows && rows.error().code != ErrorCode::kInvalid) return rows;
  }
}

}  // namespace tideline::simulation
