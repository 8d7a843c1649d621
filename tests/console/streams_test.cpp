#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/socket.h>

#include "console/input.h"
#include "console/line_editor.h"
#include "console/output.h"
#include "console/request_book.h"

namespace lanternhall {
namespace {

TEST(LineSplitter, AnOverlongLineIsReportedOnceAndTheNextIsRead) {
  std::vector<std::string> lines;
  LineSplitter splitter([&](auto line) { lines.emplace_back(line.value_or("too long")); });
  splitter.feed("one\ntw");
  splitter.feed("o\n");
  for (int part = 0; part < 3; ++part) splitter.feed(std::string(LineSplitter::kMaxLineBytes, 'x'));
  splitter.feed("\nlast");
  splitter.feed("");
  EXPECT_THAT(lines, testing::ElementsAre("one", "two", "too long", "last"));
}

// The last line, with the keys arriving a byte at a time.
std::string typed(std::string_view keys) {
  LineEditor editor;
  for (const char key : keys) editor.on_keys({&key, 1}, {});
  return editor.on_keys("\r", {}).at(0);
}

TEST(LineEditor, KeysMoveAndEraseByWholeCharacters) {
  EXPECT_EQ(typed("山田\x1b[D-\x1b[C!"), "山-田!");
  EXPECT_EQ(typed("ëx\x1b[H\x1b[3~<\x1bOF>"), "<x>");
  EXPECT_EQ(typed("one two \x17"
                  "ë\x7f"),
            "one ");
  EXPECT_EQ(typed("\x7f\x1b[D\x1b[C\x1b[3~\x1b[1;5Ax\x1by"), "xy");
}

TEST(LineEditor, TheUpArrowBringsBackEarlierLines) {
  EXPECT_EQ(typed("één\rtwo\r\x1b[A\x1b[A!"), "één!");
  EXPECT_EQ(typed("ab cd\x1b[1;5D\x15\x05\x19"), "cdab ");
  EXPECT_EQ(typed("old\rnew"), "new");
  EXPECT_EQ(typed("a naïve\x17"), "a ");
}

TEST(LineEditor, NoControlKeyButTabLeavesAMark) {
  for (char key = 0; key < ' '; ++key) {
    EXPECT_EQ(typed(std::string{key, 'x'}), key == '\t' ? "\tx" : "x") << int{key};
  }
}

TEST(LineEditor, EscapePressedAloneEatsNothingThatIsTypedAfterIt) {
  for (const std::string line : {"Ok", "[1] yes", "O"}) {
    LineEditor editor;
    editor.on_keys("\x1b", Time{1s});
    EXPECT_THAT(editor.on_keys(line + "\r", Time{1300ms}), testing::ElementsAre(line));
  }
}

TEST(LineEditor, APasteMayBeLongAndHoldSeveralLines) {
  const std::string paste(5000, 'x');
  EXPECT_THAT(LineEditor().on_keys(paste + "\nb\n", {}), testing::ElementsAre(paste, "b"));
}

TEST(Output, AReaderThatFallsTooFarBehindGetsWholeLinesWithNoGap) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const Descriptor reading(ends[0]);
  std::string written;
  std::string got;
  const Descriptor writing(ends[1]);

  Output output(writing.get(), 200'000);
  for (int number = 0; !output.overflowed(); ++number) {
    const std::string line = std::to_string(number) + " is the number of this line\n";
    output.write(line);
    if (!output.overflowed()) written += line;
  }
  output.write("\n");  // would fit
  std::array<char, 4096> buffer{};
  while (got.size() < written.size()) {
    got.append(buffer.data(), read(reading.get(), buffer.data(), buffer.size()));
  }
  EXPECT_EQ(got, written);
}

TEST(Output, InheritedTextRaisesTheLimitOnlyUntilItIsMadeUpFor) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const Descriptor reading(ends[0]);
  const Descriptor writing(ends[1]);
  const std::string text(2'000'000, '.');

  Output output(writing.get(), 200'000);
  output.set_inheriting(true);
  output.write(text);
  output.set_inheriting(false);
  output.write("\n");
  ASSERT_FALSE(output.overflowed());
  std::array<char, 4096> buffer{};
  for (size_t got = 0; got <= text.size();)
    got += read(reading.get(), buffer.data(), buffer.size());
  ASSERT_TRUE(output.drain(30s));
  output.write(text);
  EXPECT_TRUE(output.overflowed());
}

TEST(Output, AMarkPassesOnlyOnceTheReaderHasTakenItsText) {
  for (const bool is_socket : {false, true}) {
    std::array<int, 2> ends{};
    ASSERT_EQ(is_socket ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) : pipe(ends.data()), 0);
    const Descriptor reading(ends[0]);
    const Descriptor writing(ends[1]);
    Output output(writing.get(), 200'000);
    const auto print = [&](uint64_t mark) {
      output.write(std::string(4096, '.'));
      output.mark(mark);
      ASSERT_TRUE(output.drain(30s));
    };

    for (uint64_t mark = 1; mark <= 5; ++mark) print(mark);
    EXPECT_EQ(output.mark_passed(), 0);
    std::array<char, 4096> buffer{};
    for (int count = 0; count < 5; ++count)
      ASSERT_EQ(read(reading.get(), buffer.data(), buffer.size()), buffer.size());
    print(6);
    EXPECT_THAT(output.mark_passed(), testing::AllOf(testing::Ge(3), testing::Le(5)));
  }
}

TEST(RequestBook, ForgetsOnlyTheOldestAnswersAndNoOpenRequest) {
  RequestBook book;
  book.open("open", 0);
  for (size_t count = 0; count <= kRequestsRemembered; ++count) {
    const RequestId number = book.open(std::to_string(count), 0);
    EXPECT_EQ(book.close(number, Acked{number}), std::to_string(count));
  }
  EXPECT_NE(book.find("open", 0), nullptr);
  EXPECT_EQ(book.find("0", 0), nullptr);
  EXPECT_NE(book.find("1", 0), nullptr);
  EXPECT_EQ(book.find("1", 7), nullptr);
}

}  // namespace
}  // namespace lanternhall
