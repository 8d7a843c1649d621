#include "support/story.h"

namespace lanternhall::story {
namespace {

// A busy machine can take any time to read what its encoder sent while it was frozen.
TEST(AFrozenSpeaker, SendsNothingThatWaitedHoweverLateItIsRead) {
  Story call;
  call.join_all({"ada", "bo", "cy"});
  call.run_for(3s);
  call.pause("bo", 3s);
  call.run_for(3s + 300ms);

  const auto bytes_sent_of_speech_that_waited = [&](Duration waited) {
    size_t bytes = 0;
    Rule& rule = call.lose(Channel::kMedia).from("bo").only_if([&](Reader body) {
      bytes += body.remaining();
      return true;  // the checker knows nothing of these packets
    });
    call.tell("bo", [&](Peer& peer, Time now) {
      const Bytes payload(1000);
      peer.publish(now, {.kind = MediaKind::kAudio, .payload = payload, .taken = now - waited});
    });
    call.run_for(50ms);
    rule.end();
    return bytes;
  };
  EXPECT_LT(bytes_sent_of_speech_that_waited(2500ms), 1000U);
  EXPECT_GE(bytes_sent_of_speech_that_waited(10ms), 1000U);
}

}  // namespace
}  // namespace lanternhall::story
