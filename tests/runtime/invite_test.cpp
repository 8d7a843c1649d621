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
  EXPECT_THAT([] { parse_invite("lh4-AAAA"); }, fails_with("version 4"));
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

// Its text has one hyphen, two and three in a row.
Invite with_hyphens() {
  Invite invite = sample();
  std::ranges::copy(
      std::to_array<uint8_t>({0xf8, 0, 0, 0xfb, 0xe0, 0, 0xfb, 0xef, 0x80, 0xff, 0xf0}),
      invite.secret.begin() + 1);
  return invite;
}

std::string replaced(const std::string& text, const char* plain, const char* by) {
  return std::regex_replace(text, std::regex(plain), by);
}

TEST(Invite, OpensHoweverItsHyphensWereTypeset) {
  const std::string text = to_string(with_hyphens());
  ASSERT_THAT(text, testing::HasSubstr("-AAA--AA---A__"));
  const std::string as_tex = replaced(replaced(text, "---", "\u2014"), "--", "\u2013");
  for (const std::string& form :
       {replaced(text, "--", "\u2013"), replaced(text, "--", "\u2014"), as_tex,
        replaced(as_tex, "-", "\u2013"), replaced(text, "-+", "\u2014"),
        replaced(text, "-", "\u2212"), replaced(text, "-", "\uff0d"), replaced(text, "-", "-\n"),
        replaced(text, "_", "\\_"), text.substr(0, 9) + "-\r\n" + text.substr(9),
        text.substr(0, 9) + "\u00ad\u200b" + text.substr(9), "l\nh2\n" + text.substr(3)}) {
    EXPECT_EQ(parse_invite(form), with_hyphens()) << form;
  }
}

TEST(Invite, OpensThoughItWasPercentEncoded) {
  const std::string text = replaced(replaced(to_string(with_hyphens()), "-", "%2D"), "_", "%5f");
  for (const std::string& form : {text, "%22" + text + "%22", replaced(text, "%", "%25"),
                                  text.substr(0, 9) + "%0D%0A%20" + text.substr(9)}) {
    EXPECT_EQ(parse_invite(form), with_hyphens()) << form;
  }
}

TEST(Invite, ThatOfEachReleaseStillOpens) {
  constexpr std::string_view kText =
      "KgAAAAAAAAABAgMAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
      "AAAAIRbWVldC5leGFtcGxlOjcxMDAHWzo6MV06OcgcFrU";
  EXPECT_EQ(to_string(sample()), fmt::format("lh2-{}", kText));
  EXPECT_EQ(parse_invite(fmt::format("lh1-{}", kText)).rendezvous, sample().rendezvous);
}

TEST(Invite, CarriesTheIdOfItsCallsDeedInEveryForm) {
  Invite invite = sample();
  invite.deed = DeedId{0x1122334455667788};
  for (const std::optional<Secret> code : {std::optional<Secret>(), std::optional(Secret{4})}) {
    invite.code = code;
    EXPECT_THAT(to_string(invite), testing::StartsWith("lh3-"));
    EXPECT_EQ(parse_invite(to_string(invite)), invite);
    const std::string link = "https://meet.example/#" + moderators_fragment(invite, Secret{9});
    EXPECT_EQ(parse_invite(link), invite);
    EXPECT_EQ(*identity_in(link), Secret{9});
  }
}

TEST(Invite, TheLongestFits) {
  Invite invite = sample();
  invite.deed = DeedId{1};
  invite.rendezvous.assign(kMaxRendezvous, {std::string(253, ':'), 65535});
  invite.code = Secret{7};
  EXPECT_EQ(parse_invite(to_string(invite)), invite);
  EXPECT_EQ(parse_invite(link_fragment(invite)), invite);
}

TEST(Link, HasOnlySmallLettersAndDigitsInItsFragment) {
  Invite invite = with_hyphens();
  EXPECT_THAT(link_fragment(invite), testing::MatchesRegex("lh2b[a-z2-7]+"));
  invite.code = Secret{0xff, 0xfb};
  EXPECT_THAT(link_fragment(invite), testing::MatchesRegex("lh2b[a-z2-7]+"));
  EXPECT_EQ(parse_invite("https://meet.example/#" + link_fragment(invite)), invite);
}

TEST(Link, SurvivesWhatMailAndChatDoToIt) {
  Invite invite = sample();
  while (link_fragment(invite).find("fi") == std::string::npos) ++invite.call;
  const std::string fragment = link_fragment(invite);
  const std::string link = "http://[::1]:8080/#" + fragment;
  std::string capitals = link;
  std::ranges::transform(link, capitals.begin(), toupper);
  for (const std::string& form :
       {link, link + ".", link + "Thanks", "<" + link + ">", "(" + link + ")?", "_" + link + "_",
        capitals, fmt::format("[{0}]({0})", link), fmt::format("<a href=\"{}\">Join</a>", link),
        replaced(link, "(.{20})", "$1\r\n> > "), replaced(link, "(.{30})", "$1=\r\n"),
        replaced(link, "(.{30})", "$1-\n"), replaced(link, "fi", "\ufb01"),
        replaced(link, "#", "?utm_source=mail#"), "https://lh2-box.example/#" + fragment,
        "https://filter.example/?url=https%3A%2F%2Fmeet.example%2F%23" + fragment + "&data=05%7C",
        "https://meet.example/#" + to_string(invite), link + " or " + to_string(invite)}) {
    EXPECT_EQ(parse_invite(form), invite) << form;
  }
}

TEST(Link, EveryTypoAndEveryCutIsNoticed) {
  const std::string page = "https://meet.example/#";
  const std::string link = page + link_fragment(sample());
  for (size_t at = page.size() + std::string_view("lh2b").size(); at < link.size(); ++at) {
    std::string mistyped = link;
    mistyped[at] = link[at] == 'a' ? 'b' : 'a';
    EXPECT_THAT([&] { parse_invite(mistyped); }, fails_with("damaged"));
    EXPECT_THAT([&] { parse_invite(link.substr(0, at)); }, fails_with("damaged"));
  }
  EXPECT_THAT([&] { parse_invite(page); }, fails_with("the part after the '#'"));
  EXPECT_THAT([&] { parse_invite(page + "lh4baaaa"); }, fails_with("version 4"));
}

TEST(Invite, KeepsItsCodeBesideItsMeetingsLink) {
  Invite invite = sample();
  invite.code = Secret{4, 5, 6};
  const std::string text = to_string(invite);
  const std::string link = "https://meet.example/#" + meeting_fragment(invite);
  EXPECT_EQ(parse_invite(text + "\n* link for browsers: " + link), invite);
  EXPECT_EQ(parse_invite(link + " or " + text), invite);

  invite.code = Secret{7};
  EXPECT_THAT([&] { parse_invite(text + " " + to_string(invite)); }, fails_with("more than one"));
}

TEST(Invite, OpensThoughTwoUnderscoresWereTakenForEmphasis) {
  Invite invite = sample();
  invite.secret[4] = invite.secret[19] = 0xfc;
  std::string shown = to_string(invite);
  ASSERT_EQ(std::erase(shown, '_'), 2);
  EXPECT_EQ(parse_invite("Come to " + shown + " at eight."), invite);
}

TEST(Invite, OneOfTwoIsNotGuessed) {
  Invite newer = sample();
  newer.secret[0] ^= 1;
  const std::string mail = to_string(newer) + "\n> " + to_string(sample());
  EXPECT_THAT([&] { parse_invite(mail); }, fails_with("more than one invite"));
}

}  // namespace
}  // namespace lanternhall
