#include <gmock/gmock.h>

#include "core/log/delivery/unsaved_lines.h"
#include "log/call.h"

namespace lanternhall::log_test {
namespace {

TEST(AnUnsavedLine, IsTakenOnlyAsItsAuthorSignedIt) {
  Call call;
  call.gather(3);
  const auto is_taken = [&](const control::SignedLine& line) {
    std::array<uint8_t, kMessageBudget> buffer;
    Writer out(buffer);
    Encoder{out}(control::SignedLine::kType, line, control::HistoryId{});
    const size_t before = call[2].told.malformed;
    call[2].receive(call[1].run(), call[2].run().boot,
                    {out.written().begin(), out.written().end()});
    return call[2].told.malformed == before;
  };
  control::SignedLine line{.author = call[0].run(), .ordinal = 1, .text = "yes"};
  line.kicked.push_back(MemberId{77});
  line.signature = call[1].transport().sign(signed_part(line));
  EXPECT_FALSE(is_taken(line));

  line.signature = call[0].transport().sign(signed_part(line));
  control::SignedLine altered = line;
  altered.text = "no";
  EXPECT_FALSE(is_taken(altered));
  altered = line;
  altered.kicked = {};
  EXPECT_FALSE(is_taken(altered));
  EXPECT_TRUE(is_taken(line));
}

}  // namespace
}  // namespace lanternhall::log_test
