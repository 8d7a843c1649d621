#include "fuzz/fuzz.h"
#include "keeper/bed.h"

// One keeper or three, and their clients. It adds junk, and edits datagrams inside the encryption,
// so it plays a client, a server or a partner that says anything at all.
namespace lanternhall::keeper::testing {
namespace {

constexpr size_t kMembers = 3;
constexpr size_t kClearBytes = 18;

void take_office(Member& member, Purpose purpose, FuzzedDataProvider& input) {
  const Position base = member.client.base().position;
  if (!opens(purpose)) {
    if (base >= member.start) member.lead();
    return;
  }
  member.snapshot.reset();
  member.start = 0;
  member.log.clear();
  member.client.open(
      {.access = {Change::link(cheap_suite(), kFirstSecret), Change::promote(member.id())},
       .afresh = input.ConsumeBool()});
}

void write(Member& member, FuzzedDataProvider& input) {
  constexpr auto kLastKind = static_cast<uint8_t>(Change::Kind::kWaiveGrants);
  const Change change{.kind = Change::Kind{input.ConsumeIntegralInRange<uint8_t>(0, kLastKind)},
                      .member = MemberId{input.ConsumeIntegral<uint8_t>()},
                      .presence = {.joined = true, .ended = input.ConsumeBool()}};
  if (input.ConsumeBool()) return member.append("order", {member.endorsed(change), change});
  member.append(std::string(input.ConsumeIntegralInRange<size_t>(0, kMaxEntryBytes), 'x'));
  if (input.ConsumeBool()) member.client.offer({{}, Bytes(1500)});
}

void play(FuzzedDataProvider& input) {
  const size_t servers = input.ConsumeBool() ? 3 : 1;
  Bed bed(servers);
  bed.server().config().reports_activity = true;
  bed.restart();
  const std::array<Member*, kMembers> members{&bed.add(1), &bed.add(2), &bed.add(3)};
  std::array<Purpose, kMembers> purposes{};
  LANTERNHALL_REQUIRE(members[0]->create());
  std::optional<fuzzing::Edit> edit;
  int skipped = 0;
  bool is_whole = false;
  bed.tap = [&](const Address& /*from*/, const Address& /*to*/, Bytes& datagram) {
    if (!edit || skipped-- > 0) return true;
    edit->apply(datagram, is_whole ? 0 : kClearBytes, is_whole ? 0 : kTagBytes);
    edit.reset();
    return true;
  };
  for (int step = 0; step < 24 && input.remaining_bytes() > 0; ++step) {
    const auto who = input.ConsumeIntegralInRange<size_t>(0, kMembers - 1);
    Member& member = *members[who];
    switch (input.ConsumeIntegralInRange(0, 6)) {
      case 0:
        member.objects = input.ConsumeBool();
        purposes[who] = Purpose{input.ConsumeIntegralInRange<uint8_t>(0, 3)};
        member.stand(purposes[who]);
        break;
      case 1:
        if (member.client.office() == Office::kHosting) write(member, input);
        break;
      case 2:
        if (member.client.office() != Office::kHosting) member.client.read(member.start);
        break;
      case 3:
        bed.restart(who % servers, input.PickValueInArray({kNever, kLongAgo, bed.now - 300ms}));
        break;
      case 4:
        bed.server(who % servers)
            .handle_datagram(bed.now, member.address,
                             fuzzing::stretched_bytes(input, 200, fuzzing::kOverADatagram));
        break;
      default:
        skipped = input.ConsumeIntegralInRange(0, 15);
        is_whole = skipped == 15;
        edit.emplace(input);
        continue;
    }
    bed.run_for(input.ConsumeBool() ? 300ms : 1500ms);
    if (Server* first = bed.server().server())
      first->acknowledge_activity(first->read_activity(bed.now).through);
    for (size_t n = 0; n < kMembers; ++n) {
      if (members[n]->client.office() == Office::kElected)
        take_office(*members[n], purposes[n], input);
    }
  }
  // Whatever it was told, a server can read all that it has written.
  for (size_t server = 0; server < servers; ++server) {
    bed.restart(server);
    LANTERNHALL_REQUIRE(bed.server(server).server()->condition() != Condition::kDamaged);
  }
}

}  // namespace
}  // namespace lanternhall::keeper::testing

LANTERNHALL_FUZZ(input) { lanternhall::keeper::testing::play(input); }
