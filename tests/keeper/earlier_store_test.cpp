#include <gmock/gmock.h>

#include <fstream>

#include "keeper/bed.h"

namespace lanternhall::keeper::testing {
namespace {

using ::testing::ElementsAre;

// The disk of a lone server of release 0.5.0 in this bed: its meta, rows and heads. Each of four
// calls wrote "one" and "two". Between those, call 1 was reopened and deleted its chat, and call 2
// was reopened. Call 2 was removed minutes before the stop, and call 3 a second before.
Batch store_2() {
  std::ifstream file(DATA "/store_2.bin");
  const Bytes bytes(std::istreambuf_iterator<char>(file), {});
  Reader in(bytes);
  Decoder codec(in);
  Batch disk;
  blob(codec, disk.meta);
  disk.rows.resize(read_as<uint32_t>(in));
  for (Bytes& row : disk.rows) blob(codec, row);
  while (in.ok() && in.remaining() > 0)
    blob(codec, disk.heads.emplace_back(read_as<RecordId>(in), Bytes{}).second);
  return disk;
}

class Store2 : public ::testing::Test {
 protected:
  void upgrade_after(Duration time) {
    bed.server().stop();
    bed.server().replace_disk(store_2());
    bed.server().config().wall_clock = 57 * 365 * 24h + time;
    for (const Duration run : {1s, 180s}) {
      bed.restart();
      bed.run_for(run);
    }
  }
  Texts log_of(uint8_t call) {
    Member& reader = bed.add(bed.config_of(1, call));
    EXPECT_TRUE(reader.read());
    return reader.texts();
  }

  Bed bed{1, 1, {.chat_days = 30}};
};

TEST_F(Store2, OpensWholeAndErasesWhatThatReleaseCouldNotFind) {
  upgrade_after(29 * 24h);
  EXPECT_THAT(log_of(0), ElementsAre("first", ">one", ">two"));
  EXPECT_THAT(log_of(1), ElementsAre("first", ">", "reopened", "delete", ">two"));
  for (const uint8_t call : {2, 3}) {
    Member& member = bed.add(bed.config_of(1, call));
    ASSERT_TRUE(member.look());
    EXPECT_EQ(member.client.view().status, AccessStatus::kRemoved);
  }
  EXPECT_EQ(bed.texts_on_disks(), 3);
  EXPECT_EQ(bed.counters().records, 2);
  Member& ada = bed.add(1);
  ASSERT_TRUE(ada.host());
  EXPECT_TRUE(ada.say("three"));
}

TEST_F(Store2, KeepsTheAgeOfItsChat) {
  upgrade_after(31 * 24h);
  EXPECT_THAT(log_of(0), ElementsAre("first", ">one", ">two"));
  ASSERT_EQ(bed.server().server()->stops().size(), 1);
  EXPECT_EQ((bed.server().server()->stops()[0].seems + 1h) / 24h, 31);
  bed.state_last_stop(0, 31 * 24h);
  EXPECT_THAT(log_of(0), ElementsAre("first", ">", ">"));
  bed.run_for(180s);
  EXPECT_EQ(bed.texts_on_disks(), 0);
}

}  // namespace
}  // namespace lanternhall::keeper::testing
