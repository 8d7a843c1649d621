#include "session/text.h"

#include <gtest/gtest.h>

namespace lanternhall {
namespace {

TEST(Text, NothingThatSteersATerminalIsPrintable) {
  EXPECT_EQ(printable("a\x1b[2Jb"), "a\ufffd[2Jb");
  EXPECT_EQ(printable("\xc2\x9b"), "\ufffd");  // the one-character form of ESC [
  EXPECT_EQ(printable("\x9b\x7f\x07"), "\ufffd\ufffd\ufffd");
  EXPECT_EQ(printable(std::string{'\xe2', '\x80', '\xae'}), "\ufffd");  // right-to-left override
  EXPECT_EQ(printable("one\r\n* two"), "one  * two");
}

TEST(Text, EveryScriptIsPrintable) { EXPECT_EQ(printable("Zoë 山田 שלום 🏮"), "Zoë 山田 שלום 🏮"); }

TEST(Text, OnlyTheShortestFormOfACharacterIsUtf8) {
  EXPECT_TRUE(is_utf8("\xf4\x8f\xbf\xbf"));
  for (const char* bad : {"\xc0\x9b", "\xed\xa0\x80", "\xf4\x90\x80\x80", "\xe2\x82", "\x80"}) {
    EXPECT_FALSE(is_utf8(bad));
  }
}

TEST(Text, TrimmingTakesWhatEditorsAdd) {
  EXPECT_EQ(trimmed("\xef\xbb\xbf  a b \t\r\n"), "a b");
  EXPECT_EQ(trimmed(" \r\n"), "");
}

TEST(Text, ANameCannotLeaveItsFolderOrPassForAnother) {
  EXPECT_EQ(file_name_for("../x"), "%2E%2E%2Fx");
  EXPECT_NE(file_name_for("a b"), file_name_for("a%20b"));
  EXPECT_EQ(file_name_for("Zoë"), "Zoë");
  const std::string dots(95, '.');
  EXPECT_LE(file_name_for(dots + "a").size(), 192);
  EXPECT_NE(file_name_for(dots + "a"), file_name_for(dots + "b"));
}

TEST(Text, WhatIsTrimmedHasNothingMoreToTrim) {
  EXPECT_EQ(trimmed(" \xef\xbb\xbf"), "");
  EXPECT_EQ(trimmed("\xef\xbb\xbf \xef\xbb\xbf bo \xef\xbb\xbf\n"), "bo");
}

}  // namespace
}  // namespace lanternhall
