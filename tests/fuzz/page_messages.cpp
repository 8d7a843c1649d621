// Whatever a page says, and whatever captions and reactions come from other members, the room
// answers in JSON, throws nothing, and lets no muted member send.

#include <array>

#include "fuzz/fuzz.h"
#include "room/recording_participant.h"
#include "room/room.h"

namespace {

using namespace lanternhall;
using nlohmann::json;

constexpr std::array<std::string_view, 17> kRequests{
    R"({"do":"chat","text":"hello"})",
    R"({"do":"kick","target":"bo","id":"7"})",
    R"({"do":"transfer_host","target":"bo"})",
    R"({"do":"watch","tiles":4,"best":["bo"],"pins":["bo"]})",
    R"({"do":"microphone","on":true})",
    R"({"do":"screen","on":true})",
    R"({"do":"screen","on":true,"sound":true})",
    R"({"do":"door","to":"lobby"})",
    R"({"do":"open_vote","question":"Now?","choices":["Yes","No"]})",
    R"({"do":"vote","vote":3,"choice":"Yes"})",
    R"({"do":"message","body":"x","life_ms":9,"target":"bo","id":"7"})",
    R"({"do":"react","with":"agree"})",
    R"({"do":"quality","on":true})",
    R"({"do":"clock","unix_ms":1798761600000,"utc_offset_minutes":-210})",
    R"({"do":"save","what":"minutes"})",
    R"({"do":"save","what":"quality"})",
    R"({"do":"leave"})"};

void deliver_edited(room::Room& room, CallEvent::Type type, std::string_view body,
                    FuzzedDataProvider& input) {
  Bytes bytes(body.begin(), body.end());
  fuzzing::Edit(input).apply(bytes);
  room.on_event({.type = type, .name = "bo", .text = {bytes.begin(), bytes.end()}});
}

}  // namespace

LANTERNHALL_FUZZ(input) {
  room::RecordingParticipant ada;
  room::Room room(ada);
  room.on_event({.type = CallEvent::Type::kState, .state = CallState::kConnected});
  for (int number = 1; input.remaining_bytes() > 0; ++number) {
    const bool muted = input.ConsumeBool();
    ada.listed = {{.name = "ada", .muted = muted}};
    room.on_event({CallEvent::Type::kMembers});
    if (input.ConsumeBool()) {
      deliver_edited(room, CallEvent::Type::kMessage, R"({"caption":"hello"})", input);
      deliver_edited(room, CallEvent::Type::kPost, R"({"reaction":"agree"})", input);
    }
    const std::string valid = R"({"number":)" + std::to_string(number) + R"(,"request":)" +
                              std::string(input.PickValueInArray(kRequests)) + "}";
    Bytes message(valid.begin(), valid.end());
    fuzzing::Edit(input).apply(message);
    LANTERNHALL_REQUIRE(json::accept(room.receive(std::string(message.begin(), message.end()))));
    LANTERNHALL_REQUIRE(json::accept(room.next_view().value_or("{}")));
    LANTERNHALL_REQUIRE(!muted || ada.on.empty());
  }
}
