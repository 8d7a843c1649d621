#pragma once

#include <string_view>

// Offers as the browsers made them, less their header extensions and stream ids.
namespace lanternhall::browser {

// Chromium 156, allowed to use the camera.
inline constexpr std::string_view kChromiumOffer = R"(v=0
o=- 8819036498237136354 2 IN IP4 127.0.0.1
s=-
t=0 0
a=group:BUNDLE 0 1
m=audio 58798 UDP/TLS/RTP/SAVPF 0
c=IN IP4 192.0.2.1
a=rtcp:9 IN IP4 0.0.0.0
a=candidate:2740203393 1 udp 2122260223 192.0.2.1 58798 typ host generation 0
a=candidate:1576991509 1 tcp 1518280447 192.0.2.1 9 typ host tcptype active generation 0
a=ice-ufrag:xf1i
a=ice-pwd:cJg5vjfdZfzhtMfToZag1QIW
a=ice-options:trickle
a=fingerprint:sha-256 C5:2A:07:DB:DA:3D:C4:4B:F0:DC:80:14:9F:C6:A9:C4:9D:22:6B:84:C9:8F:86:93:81:B5:98:87:57:5F:87:77
a=setup:actpass
a=mid:0
a=sendrecv
a=rtcp-mux
a=rtcp-rsize
a=rtcp-xr:rcvr-rtt=all
a=rtpmap:0 PCMU/8000
a=ssrc:1583642381 cname:R4f5Dkdqrqnsfu/+
a=ssrc:1583642381 msid:- fc05cde0-a788-4124-9ff3-2b24c2986a8e
m=audio 9 UDP/TLS/RTP/SAVPF 0
c=IN IP4 0.0.0.0
a=rtcp:9 IN IP4 0.0.0.0
a=ice-ufrag:xf1i
a=ice-pwd:cJg5vjfdZfzhtMfToZag1QIW
a=ice-options:trickle
a=fingerprint:sha-256 C5:2A:07:DB:DA:3D:C4:4B:F0:DC:80:14:9F:C6:A9:C4:9D:22:6B:84:C9:8F:86:93:81:B5:98:87:57:5F:87:77
a=setup:actpass
a=mid:1
a=sendrecv
a=rtcp-mux
a=rtcp-rsize
a=rtcp-xr:rcvr-rtt=all
a=rtpmap:0 PCMU/8000
a=ssrc:2246927058 cname:R4f5Dkdqrqnsfu/+
a=ssrc:2246927058 msid:- 0d36030f-f3dc-48bd-b94f-b75d85c3e41a
)";

// Firefox 153, which shows an mDNS name until it is allowed that.
inline constexpr std::string_view kFirefoxOffer = R"(v=0
o=mozilla...THIS_IS_SDPARTA-99.0 3283609227926076095 0 IN IP4 0.0.0.0
s=-
t=0 0
a=sendrecv
a=fingerprint:sha-256 58:1A:17:8E:35:44:3B:6E:CF:81:FF:E7:E1:C3:9F:96:4E:BF:17:23:76:B9:66:62:13:A3:00:DF:70:81:47:5C
a=group:BUNDLE 0 1
a=ice-options:trickle
m=audio 9 UDP/TLS/RTP/SAVPF 0
c=IN IP4 0.0.0.0
a=candidate:0 1 UDP 2122252543 50292148-d972-4d00-9a66-aee16ee6e73c.local 47912 typ host
a=candidate:2 1 TCP 2105524479 50292148-d972-4d00-9a66-aee16ee6e73c.local 9 typ host tcptype active
a=candidate:0 2 UDP 2122252542 50292148-d972-4d00-9a66-aee16ee6e73c.local 50864 typ host
a=candidate:2 2 TCP 2105524478 50292148-d972-4d00-9a66-aee16ee6e73c.local 9 typ host tcptype active
a=sendrecv
a=end-of-candidates
a=ice-pwd:a1b3c9b509256fb7faf60b6c27ee90b9
a=ice-ufrag:b0681ae5
a=mid:0
a=rtcp:50864 IN IP4 50292148-d972-4d00-9a66-aee16ee6e73c.local
a=rtcp-fb:0 transport-cc
a=rtcp-mux
a=rtpmap:0 PCMU/8000
a=setup:actpass
a=ssrc:228227602 cname:{93e8bf46-97dc-42b1-8834-e33b656f4ffc}
m=audio 0 UDP/TLS/RTP/SAVPF 0
c=IN IP4 0.0.0.0
a=bundle-only
a=sendrecv
a=ice-pwd:a1b3c9b509256fb7faf60b6c27ee90b9
a=ice-ufrag:b0681ae5
a=mid:1
a=rtcp-fb:0 transport-cc
a=rtcp-mux
a=rtpmap:0 PCMU/8000
a=setup:actpass
a=ssrc:3770014845 cname:{93e8bf46-97dc-42b1-8834-e33b656f4ffc}
)";

}  // namespace lanternhall::browser
