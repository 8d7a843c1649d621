// A webhook's address is refused, or holds nothing that could break the request's lines. A server's
// answer is refused or read within its limits, wherever it is cut off.

#include "fuzz/fuzz.h"
#include "runtime/net/http_client.h"

namespace {

using namespace lanternhall;

std::string edited(std::string_view valid, FuzzedDataProvider& input) {
  Bytes bytes(valid.begin(), valid.end());
  for (int edits = 0; edits < 2; ++edits) fuzzing::Edit(input).apply(bytes);
  return {bytes.begin(), bytes.end()};
}

void check_url(const std::string& text) {
  const std::optional<Url> url = Url::parse(text);
  if (!url) return;
  const auto is_visible = [](char letter) { return letter > ' ' && letter <= '~'; };
  LANTERNHALL_REQUIRE(std::ranges::all_of(url->authority + url->target, is_visible));
  LANTERNHALL_REQUIRE(url->target.starts_with('/') && url->site.port != 0);
  LANTERNHALL_REQUIRE(!url->site.host.empty() && url->authority.find('@') == std::string::npos);
}

void check_answer(std::string_view text, bool is_closed, size_t most_body_bytes) {
  std::optional<HttpAnswer> answer;
  try {
    answer = read_answer(text, is_closed, most_body_bytes);
  } catch (const std::runtime_error&) {
    return;
  }
  LANTERNHALL_REQUIRE(answer || !is_closed);  // or the client would read for ever
  LANTERNHALL_REQUIRE(!answer ||
                      (answer->status / 100 != 1 && answer->body.size() <= most_body_bytes));
}

}  // namespace

LANTERNHALL_FUZZ(input) {
  constexpr std::array kAnswers{
      "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok",
      "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2;a=b\r\nok\r\n0\r\nA: b\r\n\r\n",
      "HTTP/1.0 503 Busy\r\nSet-Cookie: a\r\n b\r\n\r\nuntil the end"};
  const size_t cut = input.ConsumeIntegral<uint8_t>();
  const size_t most_body_bytes = input.ConsumeBool() ? 16 : 0;
  const std::string text = edited(input.PickValueInArray(kAnswers), input);
  for (const bool is_closed : {false, true}) {
    check_answer(text, is_closed, most_body_bytes);
    check_answer(text.substr(0, cut), is_closed, most_body_bytes);
  }

  check_url(edited("https://[::1]:8443/hooks?a=b", input));
  check_url(input.ConsumeRemainingBytesAsString());
}
