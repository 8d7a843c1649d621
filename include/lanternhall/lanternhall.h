/* The C interface. It mirrors lanternhall/call.h, which documents the behaviour. */
#ifndef LANTERNHALL_H
#define LANTERNHALL_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

/* NOLINTBEGIN(readability-identifier-naming) */

typedef struct lh_call lh_call;
typedef struct lh_splicer lh_splicer;

/* Who must store an event before it is acknowledged. */
typedef enum { LH_COUNCIL_MEMBERS, LH_COUNCIL_SERVERS } lh_council;

/* Text is UTF-8, and NULL means the default. Start from lh_default_options(). */
typedef struct {
  const char* rendezvous; /* set this to start a call, */
  const char* invite;     /* or this to join one */
  const char* name;
  const char* listen;
  const char* state_dir;
  const char* identity;
  const char* region;
  uint32_t uplink_kbps;
  uint32_t max_children;
} lh_options;

typedef enum {
  LH_JOINING,
  LH_CONNECTED,
  LH_RECOVERING,
  LH_DISCONNECTED,
  LH_LEFT,
  LH_KICKED,
  LH_WAITING
} lh_state;

typedef enum { LH_DATA_NORMAL, LH_DATA_SAVER, LH_DATA_SOUND_ONLY, LH_DATA_NO_MEDIA } lh_data_mode;

typedef enum { LH_DOOR_OPEN, LH_DOOR_LOBBY, LH_DOOR_LOCKED } lh_door;

typedef enum { LH_AUDIO, LH_VIDEO, LH_SCREEN } lh_track;

typedef enum {
  LH_CHAT,
  LH_MUTE,
  LH_UNMUTE,
  LH_KICK,
  LH_PROMOTE,
  LH_REPLACE_INVITE,
  LH_MOVE,
  LH_TRANSFER_HOST,
  LH_REOPEN,
  LH_UNBAN,
  LH_DELETE_CHAT,
  LH_SET_COUNCIL,
  LH_POST,
  LH_RECORDING,
  LH_RAISE_HAND,
  LH_LOWER_HAND,
  LH_MUTE_MICROPHONE,
  LH_MUTE_ALL,
  LH_WHO_MAY_CHAT,
  LH_WHO_MAY_SHARE,
  LH_END,
  LH_DOOR,
  LH_ADMIT,
  LH_TURN_AWAY,
  LH_DEMOTE,
  LH_WHO_MAY_JOIN,
  LH_WHO_MAY_SPEAK,
  LH_WHO_MAY_RECORD,
  LH_GIVE_FLOOR,
  LH_TAKE_FLOOR,
  LH_SET_TITLE,
  LH_OPEN_VOTE,
  LH_CLOSE_VOTE
} lh_action;

typedef enum {
  LH_EVENT_JOIN,
  LH_EVENT_LEAVE,
  LH_EVENT_MUTE,
  LH_EVENT_UNMUTE,
  LH_EVENT_KICK,
  LH_EVENT_CHAT,
  LH_EVENT_STATE,
  LH_EVENT_HOST,
  LH_EVENT_PARENT,
  LH_EVENT_ACKED,
  LH_EVENT_REFUSED,
  LH_EVENT_INVITE,
  LH_EVENT_SPEAKERS,
  LH_EVENT_KEYFRAME_WANTED,
  LH_EVENT_AUDIO,
  LH_EVENT_VIDEO,
  LH_EVENT_WARNING,
  LH_EVENT_ENDED,
  LH_EVENT_ROOT,
  LH_EVENT_HISTORY,
  LH_EVENT_MEMBERS,
  LH_EVENT_SHOWING,
  LH_EVENT_SEND,
  LH_EVENT_SCREEN,
  LH_EVENT_SCREEN_KEYFRAME_WANTED,
  LH_EVENT_SENDER_REPORT,
  LH_EVENT_UNSAVED,
  LH_EVENT_SAVED,
  LH_EVENT_NEVER_SAVED,
  LH_EVENT_FORGOTTEN,
  LH_EVENT_CHAT_DELETED,
  LH_EVENT_POST,
  LH_EVENT_RECORDING,
  LH_EVENT_HAND_RAISED,
  LH_EVENT_HAND_LOWERED,
  LH_EVENT_MUTE_MICROPHONE,
  LH_EVENT_MUTE_ALL,
  LH_EVENT_WHO_MAY_CHAT,
  LH_EVENT_WHO_MAY_SHARE,
  LH_EVENT_END,
  LH_EVENT_DOOR,
  LH_EVENT_ADMIT,
  LH_EVENT_TURN_AWAY,
  LH_EVENT_MEETING,
  LH_EVENT_MICROPHONE_OFF,
  LH_EVENT_UNKNOWN,
  LH_EVENT_MAYBE_SAVED,
  LH_EVENT_ORDER,
  LH_EVENT_WHO_MAY_JOIN,
  LH_EVENT_WHO_MAY_SPEAK,
  LH_EVENT_WHO_MAY_RECORD,
  LH_EVENT_GIVE_FLOOR,
  LH_EVENT_TAKE_FLOOR,
  LH_EVENT_TITLE,
  LH_EVENT_VOTE_OPENED,
  LH_EVENT_BALLOT,
  LH_EVENT_VOTE_CLOSED,
  LH_EVENT_MESSAGE
} lh_event_type;

/* Its strings are never NULL. They last until the next lh_next_event() or lh_close() on the call.
 */
typedef struct {
  lh_event_type type;
  const char* name;
  const char* target;
  const char* text;
  size_t text_size;
  uint64_t index;
  uint64_t request;
  lh_state state;
  const char* const* names;
  size_t name_count;
  const uint8_t* packet;
  size_t packet_size;
} lh_event;

enum { LH_NAME_SIZE = 97 }; /* the longest name, and its NUL */

typedef struct {
  char name[LH_NAME_SIZE];
  int moderator;
  int muted;
  int microphone;
  int camera;
  int away;
  int silent;
  int stand_in;
} lh_member;

typedef struct {
  lh_door door;
  int only_moderators_chat;
  int only_moderators_share;
} lh_meeting_rules;

typedef struct {
  char name[LH_NAME_SIZE];
} lh_person;

typedef struct {
  char name[LH_NAME_SIZE];
  lh_track track;
  uint32_t layer;
} lh_shown_track;

/* An RTP header extension, as in an SDP extmap line. */
typedef struct {
  uint32_t id;
  const char* uri;
} lh_extension;

typedef struct {
  const char* codec; /* as an event's text names it */
  uint8_t payload_type;
} lh_format;

typedef void (*lh_play)(void* user, const uint8_t* packet, size_t size);

/* NOLINTEND(readability-identifier-naming) */

/* A function that fails returns NULL or -1. This names the cause of the thread's last failure. */
const char* lh_error(void);

lh_options lh_default_options(void);
lh_call* lh_open(const lh_options* options);
/* The same, with the council for a new call. A call that exists keeps its own. */
lh_call* lh_open_with_council(const lh_options* options, lh_council council);
/* The same, at servers whose operator lets only those who have a token start calls. */
lh_call* lh_open_with_token(const lh_options* options, lh_council council, const char* token);
/* Joins with the owner's grant for the key of options->identity. */
lh_call* lh_open_with_grant(const lh_options* options, const char* grant);
/* Leaves in good order and frees the call, which no other thread may be using. Takes NULL too. */
void lh_close(lh_call* call);

/* Like snprintf: writes what fits, and returns the whole length. */
int lh_invite(const lh_call* call, char* buffer, size_t size);
int lh_link(const lh_call* call, char* buffer, size_t size);
int lh_moderator_link(const lh_call* call, char* buffer, size_t size); /* likewise */
/* One of the figures in stats, such as "packetsLost" or "currentRoundTripTime". */
int lh_stat(const lh_call* call, const char* name, double* value);
int lh_meeting(const lh_call* call, lh_meeting_rules* rules);
/* These write as many as fit in `count`, and return how many there are. */
int lh_waiting(const lh_call* call, lh_person* people, size_t count);
int lh_hands(const lh_call* call, lh_person* people, size_t count);
int lh_recording(const lh_call* call, lh_person* people, size_t count);
int lh_members(const lh_call* call, lh_member* members, size_t count);
int lh_showing(const lh_call* call, lh_shown_track* tracks, size_t count);
int lh_layers_kbps(const lh_call* call, lh_track track, uint32_t* kbps, size_t count);

/* 1 with an event, or 0 without. A negative timeout has no end. One thread at a time. */
int lh_next_event(lh_call* call, lh_event* event, int timeout_ms);
/* More of the event that lh_next_event() gave last, for the same thread. */
int64_t lh_event_time_ms(const lh_call* call);
int lh_event_begins_meeting(const lh_call* call);
const char* lh_event_account(const lh_call* call); /* lasts as the event's strings do */
uint64_t lh_event_member_id(const lh_call* call);
int lh_event_fd(const lh_call* call);

/* Returns the request's id. */
int64_t lh_request(lh_call* call, lh_action action, const char* argument);
/* The same as LH_POST, for a body that may hold NUL bytes. */
int64_t lh_post(lh_call* call, const void* body, size_t size);

int64_t lh_vote(lh_call* call, uint64_t index, const char* choice);
/* With `to` NULL it goes to everyone. */
int64_t lh_send_message(lh_call* call, const char* body, const char* to, int life_ms);

int lh_send_rtp(lh_call* call, lh_track track, const uint8_t* packet, size_t size);
int lh_set_camera_layers(lh_call* call, uint32_t count);
int lh_send_camera_rtp(lh_call* call, uint32_t layer, const uint8_t* packet, size_t size);
int lh_send_rtcp(lh_call* call, lh_track track, const uint8_t* packet, size_t size);
/* Writes the report if it fits in `size`, and returns its length. */
int lh_receiver_report(lh_call* call, lh_track track, uint32_t layer, uint8_t* packet, size_t size);
int lh_declare_extensions(lh_call* call, lh_track track, const lh_extension* extensions,
                          size_t count);
int lh_accept_extensions(lh_call* call, const lh_extension* extensions, size_t count);
int lh_request_keyframe(lh_call* call, const char* speaker);
int lh_replay_screen(lh_call* call, const char* speaker);

int lh_watch(lh_call* call, uint32_t tiles, const char* const* pins, size_t pin_count,
             uint32_t max_kbps);
/* These two set the rest of WatchOptions. Each of the three keeps what the others have set. */
int lh_set_data_mode(lh_call* call, int mode); /* one of lh_data_mode */
int lh_set_tile_heights(lh_call* call, uint32_t stage_height, uint32_t tile_height);
int lh_set_microphone(lh_call* call, int on);
int lh_set_camera(lh_call* call, int on);
int lh_set_screen(lh_call* call, int on);
int lh_set_screen_sound(lh_call* call, int on);
int lh_microphone_on(const lh_call* call);
int lh_camera_on(const lh_call* call);
int lh_set_away(lh_call* call, int away);

/* 1 once this peer's duties are with others, or 0 if the time ran out first, or if
 * lh_network_changed or a wake took that back. */
int lh_about_to_sleep(lh_call* call, int timeout_ms);
int lh_network_changed(lh_call* call);
int lh_leave(lh_call* call);

/* These mirror lanternhall/owner.h. The first writes the invite as lh_invite does, and the call's
 * id of 32 characters and a NUL. The second takes an argument, an account or neither. The third
 * writes the new invite. */
int lh_create_call(const char* rendezvous, const char* owner, int demands_grants, char id[33],
                   char* invite, size_t size);
int lh_give_order(const char* owner, const char* invite, lh_action action, const char* argument,
                  const char* account);
int lh_replace_invite(const char* owner, const char* invite, char* new_invite, size_t size);

/* These mirror lanternhall/splicer.h. */
lh_splicer* lh_splicer_open(lh_track track, uint32_t ssrc, const lh_format* formats, size_t count);
int lh_splice(lh_splicer* splicer, const lh_event* event, lh_play play, void* user);
void lh_splicer_close(lh_splicer* splicer);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif

#endif
