#include "room/message.h"

#include <gtest/gtest.h>

namespace lanternhall::room {
namespace {

bool is_understood(const std::string& fields) {
  return parse_message(R"({"number": 1, "request": {)" + fields + "}}").request.has_value();
}

TEST(PagesRequest, WithAnAddresseeThatItCannotHonourIsNotCarriedOut) {
  for (const std::string request : {R"("do": "chat", "text": "psst")",
                                    R"("do": "post", "body": "psst")", R"("do": "mute_all")"}) {
    EXPECT_TRUE(is_understood(request));
    EXPECT_TRUE(is_understood(request + R"(, "target": null)"));
    EXPECT_FALSE(is_understood(request + R"(, "target": "bo")")) << request;
    EXPECT_FALSE(is_understood(request + R"(, "account": "u2")")) << request;
  }
  const std::string message = R"("do": "message", "body": "psst", "life_ms": 100, )";
  EXPECT_TRUE(is_understood(message + R"("target": "bo")"));
  EXPECT_FALSE(is_understood(message + R"("to": "bo")"));
  EXPECT_TRUE(is_understood(R"("do": "door", "to": "lobby")"));
}

}  // namespace
}  // namespace lanternhall::room
