#include "session/groups.h"

#include <gmock/gmock.h>

#include "core/base/random.h"

namespace lanternhall {
namespace {

using ::testing::HasSubstr;

constexpr std::string_view kThreeGroups =
    "1 a:7100,b:7100,c:7100 https://a,https://b,https://c\n"
    "0 d:7100,d:7101,d:7102 https://d,https://d:1,https://d:2\n"
    "3 a:7101,b:7101,[::1]:7101 https://a:8443,https://b:8443,https://[::1]:8443\n";

TEST(Groups, AreReadAsAnEditorSavesThem) {
  const Result<std::vector<Group>> groups = read_groups(
      "\xef\xbb\xbf# The first.\r\n1\tA:7100, b:7100, c:7100  "
      "HTTPS://a/,https://b:443,https://c\r\n"
      "\r\n 0 d:7100,d:7101,d:7102 https://d,https://d:1,https://d:2 # draining\r\n"
      "3 a:7101,b:7101,[::1]:7101 https://a:8443,https://b:8443,https://[::1]:8443");
  ASSERT_TRUE(groups) << groups.why();
  EXPECT_EQ(to_string(*groups), kThreeGroups);
}

TEST(Groups, ThatAreWrongAreRefusedWithTheLineAndTheCause) {
  for (const auto& [line, cause] : std::vector<std::pair<std::string, std::string>>{
           {"1 e:1,f:1 https://e,https://f", "one server or three"},
           {"e:1 https://e", "needs a weight"},
           {"-1 e:1 https://e", "whole number"},
           {"0.5 e:1 https://e", "whole number"},
           {"1 e https://e", "no port"},
           {"1 e:0 https://e", "real port"},
           {"1 e:1 https://e/meet", "with no path"},
           {"1 e:1,e:1,f:1 https://e,https://f,https://g", "twice"},
           {"1 e:1 https://e", "only the first"},
           {"1 D:7100 https://e", "earlier group"},
           {"1 e:1 https://d", "earlier group"}}) {
    EXPECT_THAT(read_groups(std::string(kThreeGroups) + line).why(),
                testing::AllOf(HasSubstr("line 4"), HasSubstr(cause)));
  }
  EXPECT_THAT(read_groups("0 a:1 https://a").why(), HasSubstr("every weight is 0"));
}

TEST(Groups, AreDrawnByWeight) {
  const std::vector<Group> groups = *read_groups(kThreeGroups);
  Random random(1);
  std::array<int, 3> drawn{};
  for (int call = 0; call < 4000; ++call)
    ++drawn.at(&draw_group(groups, random.next()) - groups.data());
  EXPECT_NEAR(drawn[0], 1000, 100);
  EXPECT_EQ(drawn[1], 0);
}

TEST(Groups, AreFoundByAnyServerOfALinkAndOldLinksLeadToTheFirst) {
  const std::vector<Group> groups = *read_groups(kThreeGroups);
  EXPECT_EQ(group_with(groups, *read_host_ports("gone:7101,B:7101")), groups[2]);
  EXPECT_EQ(group_with(groups, *read_host_ports("d:7100")), groups[1]);
  EXPECT_EQ(group_with(groups, *read_host_ports("meet:7100")), groups[0]);
}

}  // namespace
}  // namespace lanternhall
