#include <gmock/gmock.h>

#include "core/keeper/wire/messages.h"
#include "core/link/card.h"
#include "core/log/store/entry.h"

namespace lanternhall {
namespace {

using keeper::decode;
using keeper::decode_message;
using keeper::encode;
using testing::ElementsAre;
using testing::ElementsAreArray;

// One struct as three releases have it. Another field follows its extensions.
struct First {
  uint32_t before = 0;
  uint32_t after = 0;
  UnknownExtensions unknown;

  static void fields(auto& self, auto& codec) {
    codec(self.before);
    codec.extensions(self.unknown);
    codec(self.after);
  }
};

struct Second {
  uint32_t before = 0;
  uint32_t after = 0;
  std::optional<uint64_t> count;
  std::string_view text = "a default that the sender did not mean";

  static void fields(auto& self, auto& codec) {
    codec(self.before);
    codec.extensions(extension<1>(self.count), extension<4>(self.text));
    codec(self.after);
  }
};

// It has retired the first extension.
struct Third {
  uint32_t before = 0;
  uint32_t after = 0;
  std::string_view text;

  static void fields(auto& self, auto& codec) {
    codec(self.before);
    codec.extensions(extension<4>(self.text));
    codec(self.after);
  }
};

TEST(Extensions, CostOneByteWhileNoneIsSet) {
  EXPECT_THAT(encode(Second{.before = 7, .after = 9, .text = ""}), ElementsAre(7, 0, 9));
}

TEST(Extensions, AreEncodedAsANumberAndABlobEach) {
  EXPECT_THAT(encode(Second{7, 9, 5, "hi"}), ElementsAre(7, 9, 1, 2, 1, 5, 4, 3, 2, 'h', 'i', 9));
}

TEST(Extensions, AreSkippedByAnEarlierReleaseAndPassedOnUnchanged) {
  const std::string long_text(300, 'x');
  const Bytes bytes = encode(Second{7, 9, 0, long_text});
  const std::optional<First> old = decode<First>(bytes);
  ASSERT_TRUE(old);
  EXPECT_EQ(old->after, 9);
  EXPECT_EQ(encode(*old), bytes);
  EXPECT_EQ(decode<Second>(bytes)->count, 0);
  EXPECT_EQ(decode<Second>(bytes)->text, long_text);
}

TEST(Extensions, ThatAnEarlierReleaseDidNotSendReadAsEmpty) {
  const Bytes bytes = encode(First{7, 9});
  const std::optional<Second> read = decode<Second>(bytes);
  ASSERT_TRUE(read);
  EXPECT_EQ(read->count, std::nullopt);
  EXPECT_EQ(read->text, "");
}

TEST(Extensions, MayBeRetired) {
  const Bytes bytes = encode(Second{7, 9, 5, "hi"});
  ASSERT_TRUE(decode<Third>(bytes));
  EXPECT_EQ(decode<Third>(bytes)->text, "hi");
}

TEST(Extensions, AreRefusedIfRepeatedOutOfOrderCutShortOrTooLong) {
  EXPECT_TRUE(decode<Second>(Bytes{7, 6, 1, 1, 0, 4, 1, 0, 9}));
  EXPECT_FALSE(decode<Second>(Bytes{7, 6, 1, 1, 0, 1, 1, 0, 9}));
  EXPECT_FALSE(decode<Second>(Bytes{7, 6, 4, 1, 0, 1, 1, 0, 9}));
  EXPECT_FALSE(decode<Second>(Bytes{7, 3, 4, 2, 0, 9}));
  EXPECT_FALSE(decode<Second>(Bytes{7, 4, 4, 2, 0, 0, 9}));
}

TEST(Extensions, OfACardCannotBeCutOff) {
  Bytes bytes = encode(link::Details{.version = 1});
  EXPECT_TRUE(decode<link::Details>(bytes));
  bytes.pop_back();
  EXPECT_FALSE(decode<link::Details>(bytes));
}

// Its first release had only `before`.
struct Grown {
  uint32_t before = 0;
  uint32_t added = 5;

  static void fields(auto& self, auto& codec) {
    codec(self.before);
    codec.trailing_extensions(extension<1>(self.added));
  }
};

TEST(TrailingExtensions, CostNothingWhileNoneIsSet) {
  EXPECT_THAT(encode(Grown{7, 0}), ElementsAre(7));
  EXPECT_EQ(decode<Grown>(Bytes{7})->added, 0);
  EXPECT_THAT(encode(Grown{7, 9}), ElementsAre(7, 3, 1, 1, 9));
  EXPECT_EQ(decode<Grown>(Bytes{7, 3, 1, 1, 9})->added, 9);
}

TEST(Extensions, MayFollowAnyMessageToTheKeeper) {
  Bytes bytes = encode(keeper::Request{.serial = 12, .body = keeper::Read{.after = 5}});
  bytes.insert(bytes.end(), {3, 1, 1, 42});
  const auto request = decode_message<keeper::Request>(bytes);
  ASSERT_TRUE(request);
  EXPECT_EQ(std::get<keeper::Read>(request->body).after, 5);
}

TEST(Extensions, OfACardDoNotDisturbTheNextCardInAList) {
  Bytes bytes = encode(link::Details{.version = 1});
  ASSERT_EQ(bytes.back(), 0);
  bytes.pop_back();
  bytes.insert(bytes.end(), {3, 100, 1, 42});
  std::ranges::copy(encode(link::Details{.version = 2}), std::back_inserter(bytes));
  Reader in(bytes);
  EXPECT_EQ(read_as<link::Details>(in).version, 1);
  EXPECT_EQ(read_as<link::Details>(in).version, 2);
  EXPECT_TRUE(in.ok());
}

const Bytes kLaterExtension{0xe8, 0x07, 2, 42, 43};  // number 1,000

TEST(EntryExtensions, AreKeptByAnEarlierReleaseAndCoveredByAnOrdersSignature) {
  control::Entry order{.kind = control::EntryKind::kKick, .number = 3, .name = "bo"};
  const Bytes plain_part = signed_part(order);
  order.unknown_extensions = {kLaterExtension};
  const Bytes bytes = control::encode(order);

  const std::optional<control::Entry> read = control::decode(bytes);
  ASSERT_TRUE(read);
  EXPECT_EQ(read->kind, control::EntryKind::kKick);
  EXPECT_EQ(read->name, "bo");
  EXPECT_EQ(signed_part(*read), signed_part(order));
  EXPECT_NE(signed_part(*read), plain_part);
}

TEST(EntryExtensions, SurviveTheErasureOfALinesText) {
  control::Entry line{.kind = control::EntryKind::kChat, .text = "secret", .time_ms = 1};
  line.unknown_extensions = {kLaterExtension};
  Bytes bytes = control::encode(line);
  bytes.resize(bytes.size() - 1 - line.text.size());

  const std::optional<control::Entry> blank = control::decode(bytes);
  ASSERT_TRUE(blank);
  EXPECT_TRUE(blank->is_blank);
  EXPECT_THAT(blank->unknown_extensions.bytes, ElementsAreArray(kLaterExtension));
}

TEST(EntryExtensions, ThatAreUnknownCannotMakeAnEntryTooLongToStore) {
  Bytes large{0xe8, 0x07, 127};
  large.resize(3 + 127);
  control::Entry line{.kind = control::EntryKind::kChat, .text = "hello"};
  line.unknown_extensions = {large};
  EXPECT_FALSE(control::decode(control::encode(line)));
}

}  // namespace
}  // namespace lanternhall
