#include "runtime/ports/sdp_players.h"

#include <fstream>

#include "rtp/sdp.h"
#include "runtime/fixtures.h"
#include "runtime/os/files.h"

namespace lanternhall {
namespace {

using std::filesystem::exists;

class SdpFiles : public testing::Test, public SdpPlayers::Listener {
 protected:
  void on_sdp(const std::string&, VideoTrack, const std::filesystem::path&) override { ++written; }
  void on_warning(const std::string&) override { ++warnings; }

  void start() {
    const auto ignore = [](const std::string&) {};
    players.emplace(loop, buffers, folder, *this, ignore, ignore);
  }
  void speak(const std::string& name) {
    const Bytes sound(160);
    const Bytes datagram = rtp::serialise({false, 0, ++sequence, 0, 7, {}, sound});
    players->play(name, {{.payload = datagram}});
  }
  void leave_file(const std::string& file, const std::string& name, uint16_t port) const {
    const std::array tracks{rtp::Track{{7, 0, rtp::Codec::kPcmu}, port}};
    make_private_folder(folder);
    std::ofstream(folder / file)
        << rtp::describe(name, {port, 1}, PlayerPorts::kIp, tracks).value_or("");
  }
  std::unique_ptr<PlayerPorts> ports_for(const std::string& name) {
    return std::make_unique<PlayerPorts>(buffers, name, [](const Address&, ByteView) {});
  }

  ScratchFolder scratch;
  std::filesystem::path folder = scratch / "sdp";
  // Tests that run at the same time have other names, and so other ports.
  std::string own = testing::UnitTest::GetInstance()->current_test_info()->name();
  EventLoop loop;
  UdpBuffers buffers{loop};
  int written = 0;
  int warnings = 0;
  uint16_t sequence = 0;
  std::optional<SdpPlayers> players;
};

TEST_F(SdpFiles, ACrashedPeersFilesGoAndNobodyElses) {
  const auto running = ports_for(own + "running");
  const uint16_t crashed = ports_for(own)->port(MediaKind::kAudio);
  leave_file("ada.sdp", "ada", crashed);
  leave_file("bo.screen.sdp", "bo", crashed);
  leave_file("copy.sdp", "ada", crashed);
  leave_file("camera.sdp", "camera", 5004);
  leave_file("cy.sdp", "cy", running->port(MediaKind::kAudio));
  start();
  for (const char* file : {"ada.sdp", "bo.screen.sdp"}) EXPECT_FALSE(exists(folder / file)) << file;
  for (const char* file : {"copy.sdp", "camera.sdp", "cy.sdp"}) {
    EXPECT_TRUE(exists(folder / file)) << file;
  }
}

TEST_F(SdpFiles, AFileGoesWhenItsPortsAreGivenToAnother) {
  start();
  leave_file("ada.sdp", "ada", ports_for(own + ".sdp")->port(MediaKind::kAudio));
  speak(own);
  ASSERT_TRUE(run_until(loop, [this] { return written == 1; }));
  EXPECT_FALSE(exists(folder / "ada.sdp"));
}

TEST_F(SdpFiles, AFileThatCouldNotBeWrittenIsTriedAgain) {
  start();
  std::filesystem::remove(folder);
  speak(own);
  ASSERT_TRUE(run_until(loop, [this] { return warnings == 1; }));
  make_private_folder(folder);
  ASSERT_TRUE(run_until(loop, [this] { return written == 1; }));
  players.reset();
  EXPECT_TRUE(std::filesystem::is_empty(folder));
}

}  // namespace
}  // namespace lanternhall
