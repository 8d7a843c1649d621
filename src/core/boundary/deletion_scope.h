#pragma once

#include <string_view>

namespace lanternhall {

// The argument of a deletion of chat that spares the minutes of earlier meetings, which members
// keep on their own devices. The servers erase all earlier chat in either case. The word travels as
// the order's name, and comes out as its event's target.
inline constexpr std::string_view kOnlyThisMeeting = "meeting";

}  // namespace lanternhall
