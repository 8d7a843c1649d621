#include "runtime/net/http_client.h"

#include <gtest/gtest.h>

namespace lanternhall {
namespace {

// As "STATUS BODY", or else the reason for the refusal.
std::string read(std::string_view text, size_t piece, size_t most_body_bytes) {
  try {
    std::optional<HttpAnswer> answer;
    for (size_t size = 0; !answer; size += piece)
      answer = read_answer(text.substr(0, size), size >= text.size() + piece, most_body_bytes);
    return std::to_string(answer->status) + ' ' + answer->body;
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

TEST(HttpAnswer, IsTheFinalOneInPiecesOfAnySize) {
  for (const size_t piece : {1, 7, 1000}) {
    const std::string interim = "HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\n";
    EXPECT_EQ(read(interim + "Content-Length: 2\r\n\r\nok", piece, 9), "200 ok");
    EXPECT_EQ(read(interim + "Content-Length: 99\r\n\r\nok", piece, 0), "200 ");
    EXPECT_EQ(read(interim + "Transfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n", piece, 9),
              "200 ok");
    EXPECT_EQ(read(interim + "\r\nto the end", piece, 10), "200 to the end");
  }
}

TEST(HttpAnswer, IsRefusedIfItIsCutOffOrTooLong) {
  const std::string status = "HTTP/1.1 200 OK\r\n";
  EXPECT_EQ(read("", 9, 0), "it closed the connection");
  EXPECT_EQ(read(status, 9, 0), "it closed the connection");
  EXPECT_EQ(read(status + "Content-Length: 3\r\n\r\nok", 9, 9), "partial message");
  EXPECT_EQ(read(status + "\r\nto the end", 9, 9), "body limit exceeded");
  EXPECT_EQ(
      read(status + "Transfer-Encoding: chunked\r\n\r\n1;" + std::string(300'000, 'x'), 9999, 9),
      "its answer is too long");
}

TEST(HttpAnswer, MayHaveOneVeryLongHeader) {
  EXPECT_EQ(read("HTTP/1.1 200 OK\r\nA: " + std::string(70'000, 'x') + "\r\n\r\n", 9999, 0),
            "200 ");
}

TEST(Url, IsRefusedIfItIsLongerThanAnyRealOne) {
  EXPECT_TRUE(Url::parse("https://[::1]:8443/" + std::string(2000, 'x')));
  EXPECT_FALSE(Url::parse("https://[::1]:8443/" + std::string(100'000, 'x')));
}

}  // namespace
}  // namespace lanternhall
