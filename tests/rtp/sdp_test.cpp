#include "rtp/sdp.h"

#include <gmock/gmock.h>

namespace lanternhall::rtp {
namespace {

using ::testing::HasSubstr;
using ::testing::Optional;

TEST(Sdp, DescribesAudioAndVideo) {
  const std::vector<Track> tracks{{{1, 111, Codec::kOpus}, 6000},
                                  {{2, 96, Codec::kH264, 0x42c01e}, 6002}};
  EXPECT_EQ(describe("ada", {7, 2}, "127.0.0.1", tracks),
            "v=0\r\no=- 7 2 IN IP4 127.0.0.1\r\ns=ada\r\nc=IN IP4 127.0.0.1\r\nt=0 0\r\n"
            "m=audio 6000 RTP/AVP 111\r\na=rtpmap:111 opus/48000/2\r\n"
            "m=video 6002 RTP/AVPF 96\r\na=rtpmap:96 H264/90000\r\n"
            "a=fmtp:96 packetization-mode=1;profile-level-id=42c01e\r\n"
            "a=rtcp-fb:96 nack pli\r\na=rtcp-fb:96 ccm fir\r\n");
}

TEST(Sdp, SaysThatExtensionsComeInBothForms) {
  const std::vector<Track> tracks{{{2, 96, Codec::kVp8}, 6002, {{3, "urn:x"}}}};
  EXPECT_THAT(describe("ada", {}, "127.0.0.1", tracks),
              Optional(HasSubstr("a=extmap-allow-mixed\r\na=extmap:3 urn:x\r\n")));
}

TEST(Sdp, WaitsForAKnownCodec) {
  const std::vector<Track> tracks{{{2, 96, Codec::kUnknown}, 6002}};
  EXPECT_EQ(describe("ada", {}, "127.0.0.1", tracks), std::nullopt);
}

TEST(Sdp, ANameCannotAddAField) {
  const std::vector<Track> tracks{{{2, 96, Codec::kVp8}, 6002}};
  EXPECT_THAT(describe("x\r\nm=audio", {}, "::1", tracks),
              Optional(HasSubstr("s=x  m=audio\r\nc=IN IP6 ::1\r\n")));
}

}  // namespace
}  // namespace lanternhall::rtp
