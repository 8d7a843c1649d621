#include "swarm/notes/note.h"

#include <limits>

namespace lanternhall::swarm {
namespace {

// Lists each type's fields once, for both directions.
template <class T>
void fields(T& value, auto& code) {
  using Type = std::remove_const_t<T>;
  if constexpr (std::is_same_v<Type, Added>) {
    code(value.member.name, value.member.access, value.member.local, value.member.camera,
         value.member.pins, value.id);
  } else if constexpr (std::is_same_v<Type, Started>) {
    code(value.disk);
  } else if constexpr (std::is_same_v<Type, Paused>) {
    code(value.paused);
  } else if constexpr (std::is_same_v<Type, check::Access>) {
    code(value.nat, value.offline, value.up_kbps, value.side, value.walls, value.household,
         value.address, value.delay, value.burst_kb, value.down_kbps, value.waits.foreign_queue,
         value.waits.up, value.waits.down, value.keeps_servers, value.lost_servers);
  } else if constexpr (std::is_same_v<Type, Struck>) {
    code(value.event, value.round, value.blow);
  } else if constexpr (std::is_same_v<Type, Request>) {
    code(value.id, value.kind, value.target, value.text);
  } else if constexpr (std::is_same_v<Type, Step>) {
    auto& step = value.trace;
    code(step.kind, step.other, step.generation.incarnation, step.generation.counter, step.term,
         step.detail, value.voters, step.epoch.term, step.epoch.count, step.epoch.run, step.lease,
         step.covers);
  } else if constexpr (std::is_same_v<Type, StateChanged>) {
    code(value.state);
  } else if constexpr (std::is_same_v<Type, HostChanged>) {
    code(value.name, value.term);
  } else if constexpr (std::is_same_v<Type, HistoryBegan>) {
    code(value.id);
  } else if constexpr (std::is_same_v<Type, Applied>) {
    code(value.index, value.kind, value.from, value.target, value.text, value.begins_meeting,
         value.after_meeting);
  } else if constexpr (std::is_same_v<Type, Acked>) {
    code(value.request, value.index);
  } else if constexpr (std::is_same_v<Type, Refused>) {
    code(value.request, value.may_have_applied);
  } else if constexpr (std::is_same_v<Type, JoinRefused>) {
    code(value.why, value.cause);
  } else if constexpr (std::is_same_v<Type, MeetingState>) {
    code(value.door, value.hands);
  } else if constexpr (std::is_same_v<Type, ModeratorsChanged>) {
    code(value.names);
  } else if constexpr (std::is_same_v<Type, Forgotten>) {
    code(value.first, value.last);
  } else if constexpr (std::is_same_v<Type, ChatDeleted>) {
    code(value.through);
  } else if constexpr (std::is_same_v<Type, InviteReplaced>) {
    code(value.call_secret, value.code);
  } else if constexpr (std::is_same_v<Type, TookFloor>) {
    code(value.floor, value.changes);
  } else if constexpr (std::is_same_v<Type, RendezvousUp>) {
    code(value.up, value.has_quorum, value.sound);
  } else if constexpr (std::is_same_v<Type, check::LinkEnd>) {
    code(value.link, value.sends);
  } else if constexpr (std::is_same_v<Type, Reached>) {
    code(value.from);
  } else if constexpr (std::is_same_v<Type, Tick>) {
    code(value.bytes_sent);
  } else if constexpr (std::is_same_v<Type, Unheard>) {
    code(value.unheard);
  } else {
    static_assert(std::is_empty_v<Type> || std::is_same_v<Type, UnsavedLine>);
  }
}

struct Encoder {
  Writer& out;

  void operator()(const auto&... values) { (put(values), ...); }
  void put(Time time) { out.varint(time.time_since_epoch().count()); }
  void put(Duration span) { out.varint(span.count()); }
  void put(const Secret& secret) { out.fixed(secret); }
  void put(const std::string& text) { out.text(text); }
  template <class T>
  void put(const std::vector<T>& members) {
    out.varint(members.size());
    for (const T& member : members) put(member);
  }
  template <class T>
  void put(const std::optional<T>& value) {
    out.flag(value.has_value());
    if (value) put(*value);
  }
  template <class T>
  void put(const T& value) {
    if constexpr (std::is_enum_v<T>) {
      out.fixed(value);
    } else if constexpr (std::is_integral_v<T>) {
      out.varint(value);
    } else {
      fields(value, *this);
    }
  }
};

struct Decoder {
  Reader& in;

  void operator()(auto&... values) { (get(values), ...); }
  void get(Time& time) { time = Time{Duration{in.varint_up_to(uint64_t{1} << 48)}}; }
  void get(Duration& span) { span = Duration{in.varint_up_to(uint64_t{1} << 48)}; }
  void get(Secret& secret) { secret = in.fixed<Secret>(); }
  void get(std::string& text) { text = in.text(); }
  template <class T>
  void get(std::vector<T>& members) {
    members.resize(in.varint_up_to(kMaxMembers));
    for (T& member : members) get(member);
  }
  template <class T>
  void get(std::optional<T>& value) {
    if (in.flag()) get(value.emplace());
  }
  template <class T>
  void get(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = in.fixed<T>();
    } else if constexpr (std::is_integral_v<T>) {
      value = static_cast<T>(in.varint_up_to(std::numeric_limits<T>::max()));
    } else {
      fields(value, *this);
    }
  }
  template <size_t... kKinds>
  void get_kind(Fact& fact, size_t kind, std::index_sequence<kKinds...> /*all*/) {
    ((kind == kKinds ? get(fact.emplace<kKinds>()) : void()), ...);
  }
};

}  // namespace

void encode(const Note& note, Writer& out) {
  Encoder encoder{out};
  encoder(note.time, note.node, note.fact.index());
  std::visit(encoder, note.fact);
}

Note decode_note(Reader& in) {
  constexpr size_t kKinds = std::variant_size_v<Fact>;
  Note note;
  Decoder decoder{in};
  decoder(note.time, note.node);
  decoder.get_kind(note.fact, in.varint_up_to(kKinds - 1), std::make_index_sequence<kKinds>{});
  return note;
}

}  // namespace lanternhall::swarm
