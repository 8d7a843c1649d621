#include "runtime/session/invite.h"

#include "runtime/fixtures.h"

namespace lanternhall {
namespace {

Invite sample() { return {42, {1, 2, 3}, {{"meet.example", 7100}, {"::1", 9}}}; }

TEST(Invite, SurvivesWhatMailAndChatDoToIt) {
  const std::string text = to_string(sample());
  const std::string wrapped = text.substr(0, 30) + "\r\n  " + text.substr(30);
  for (const std::string& form : {text, wrapped, " '" + text + "'\n", "<" + text + ">",
                                  "\xef\xbb\xbf" + text, "“" + text + "”\u00a0"}) {
    EXPECT_EQ(parse_invite(form), sample());
  }
}

TEST(Invite, CarriesTheCodeThatAKickGaveIt) {
  Invite invite = sample();
  invite.code = Secret{4, 5, 6};
  EXPECT_EQ(parse_invite(to_string(invite)), invite);
}

TEST(Invite, EveryTypoAndEveryCutIsNoticed) {
  const std::string text = to_string(sample());
  for (size_t at = std::string_view("lh1-").size(); at < text.size(); ++at) {
    std::string mistyped = text;
    mistyped[at] = text[at] == 'A' ? 'B' : 'A';
    EXPECT_THAT([&] { parse_invite(mistyped); }, fails_with("damaged"));
    EXPECT_THAT([&] { parse_invite(text.substr(0, at)); }, fails_with("damaged"));
  }
}

TEST(Invite, SomethingElseIsToldWhatItIs) {
  EXPECT_THAT([] { parse_invite(" "); }, fails_with("empty"));
  EXPECT_THAT([] { parse_invite("127.0.0.1:7100"); }, fails_with("not an invite"));
  EXPECT_THAT([] { parse_invite("lh3-AAAA"); }, fails_with("version 3"));
}

TEST(Invite, OneOfVersion1KeepsItsText) {
  const std::string text = "lh1" + to_string(sample()).substr(3);
  EXPECT_EQ(parse_invite(text).secret, sample().secret);
  EXPECT_EQ(to_string(parse_invite(text)), text);
}

}  // namespace
}  // namespace lanternhall
