#include "session/invite.h"

#include <fmt/format.h>

#include <regex>

#include "runtime/fixtures.h"
#include "runtime/os/or_throw.h"

namespace lanternhall {
namespace {

Invite parse_invite(std::string_view text) { return or_throw(read_invite(text)); }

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

TEST(Invite, IsFoundInWhatPeoplePasteAroundIt) {
  Invite invite = sample();
  std::ranges::copy(std::to_array<uint8_t>({0xfb, 0xef, 0xbe}), invite.secret.begin() + 1);
  const std::string text = to_string(invite);
  ASSERT_THAT(text, testing::HasSubstr("--"));
  const auto with = [&](const char* plain, const char* typeset) {
    return std::regex_replace(text, std::regex(plain), typeset);
  };
  for (const std::string& form :
       {text + ".", text + ",", "(" + text + ")", "[" + text + "]!", "L" + text.substr(1),
        with("-", "\u2011"), with("--", "\u2014"), with("-", "\u2013"),
        "> " + text.substr(0, 50) + "\n> " + text.substr(50), "lanternhall-meet join " + text,
        fmt::format("Join us at {0} (from 8 on). Again: {0}", text)}) {
    EXPECT_EQ(parse_invite(form), invite) << form;
  }
}

TEST(Invite, IsFoundBesideMarksThatItCouldAlsoHold) {
  const std::string text = to_string(sample());
  for (const std::string& form : {"_" + text + "_", "__" + text + "__.", "-" + text,
                                  "Here\u2014" + text + "\u2014see you", text + "--ada"}) {
    EXPECT_EQ(parse_invite(form), sample()) << form;
  }
}

TEST(Invite, IsFoundBehindAWordAndAMark) {
  for (const char* word : {"invite-", "join_", "our-call--"}) {
    EXPECT_EQ(parse_invite(word + to_string(sample())), sample()) << word;
  }
}

TEST(Invite, OneThatEndsInAMarkIsNotPassedOverForTheNext) {
  Invite first = sample();
  while (!to_string(first).ends_with('_')) {
    ++first.call;
    first.rendezvous[0].host = std::string(1 + first.call % 3, 'a');
  }
  EXPECT_THAT([&] { parse_invite(to_string(first) + to_string(sample())); }, fails_with("damaged"));
}

TEST(Invite, OneOfTwoIsNotGuessed) {
  Invite newer = sample();
  newer.secret[0] ^= 1;
  const std::string mail = to_string(newer) + "\n> " + to_string(sample());
  EXPECT_THAT([&] { parse_invite(mail); }, fails_with("more than one invite"));
}

}  // namespace
}  // namespace lanternhall
