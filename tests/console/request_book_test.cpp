#include "console/request_book.h"

#include <gtest/gtest.h>

namespace lanternhall {
namespace {

TEST(RequestBook, RemembersAnOrderThatWasAnsweredBeforeEarlierChat) {
  RequestBook book;
  std::vector<RequestId> chat(kRequestsRemembered);
  for (size_t at = 0; at < chat.size(); ++at) chat[at] = book.open(std::to_string(at), 0);
  const RequestId mute = book.open("mute", 0);
  book.close(mute, Acked{mute});
  for (const RequestId number : chat) book.close(number, Acked{number});

  EXPECT_NE(book.find("mute", 0), nullptr);
  EXPECT_EQ(book.find("0", 0), nullptr);
}

}  // namespace
}  // namespace lanternhall
