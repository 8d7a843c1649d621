#include "runtime/net/addresses.h"

#include "runtime/fixtures.h"

namespace lanternhall {
namespace {

TEST(Addresses, BothFamiliesPrintAsTheyWereWritten) {
  for (const char* text : {"127.0.0.1:5000", "[::1]:5000", "[2001:db8::7]:65535", "0.0.0.0:0"}) {
    EXPECT_EQ(to_string(parse_address(text)), text);
  }
}

TEST(Addresses, ANameGivesItsIpv4Address) {
  EXPECT_EQ(to_string(parse_address(" localhost:80\r\n")), "127.0.0.1:80");
}

TEST(Addresses, EachMistakeIsNamed) {
  for (const auto& mistake : std::vector<std::pair<std::string, std::string>>{
           {"127.0.0.1", "no port"},
           {"[::1]", "no port"},
           {":5000", "no host"},
           {"::1:5000", "brackets"},
           {"rtp://127.0.0.1:5004", "leave out 'rtp://'"},
           {"a:65536", "0 to 65535"},
           {"a:-1", "0 to 65535"},
           {"a:80x", "0 to 65535"},
           {"a b:80", "neither a name nor an IP address"},
       }) {
    EXPECT_THAT([&] { parse_host_port(mistake.first); }, fails_with(mistake.second));
  }
}

}  // namespace
}  // namespace lanternhall
