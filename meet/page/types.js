// The shapes that the SDK and the page share. src/room/message.h describes the messages.

/** @typedef {"microphone" | "camera" | "screen"} Device */

/**
 * @typedef {object} Member
 * @property {string} id
 * @property {string} name
 * @property {boolean} moderator
 * @property {string} account as its grant names it, or empty
 * @property {boolean} stand_in
 * @property {boolean} relay_only
 * @property {boolean} by_grant a moderator only by that, who lacks some of a moderator's rights
 * @property {boolean} service a bot or a relay
 * @property {boolean} muted by a moderator
 * @property {boolean} microphone
 * @property {boolean} camera
 * @property {boolean} away
 * @property {boolean} silent
 */

/** @typedef {{ kind: string, from?: string, words?: string, text?: string, why?: string, index?: number, time_ms?: number }} Line */
/** @typedef {{ name: string, text: string }} SavedFile */
/** @typedef {{ name: string, screen: boolean, link: string, of: string }} StoppedVideo */

/**
 * @typedef {object} Vote
 * @property {number} vote the index of the event that opened it
 * @property {string} question
 * @property {string[]} choices
 * @property {number[]} totals
 * @property {number} electorate how many were present as it opened
 * @property {string[]} yet_to_vote
 * @property {boolean} open
 * @property {string} fingerprint of the question and every ballot, for people to compare
 */

/**
 * @typedef {object} Meeting
 * @property {"open" | "lobby" | "locked"} door
 * @property {{ name: string, id: string, silent: boolean }[]} lobby
 * @property {string[]} hands the first raised first
 * @property {string[]} recording
 * @property {boolean} only_moderators_chat
 * @property {boolean} only_moderators_share
 * @property {boolean} only_moderators_speak
 * @property {boolean} only_moderators_record
 * @property {boolean} demands_grants
 * @property {string[]} floor the guests who may speak all the same
 * @property {string} title
 * @property {Vote | null} vote the latest
 */

/**
 * src/room/quality has the meanings.
 * @typedef {object} Quality
 * @property {string} verdict
 * @property {string} link
 * @property {string} of
 * @property {{ root: string, parent: string, hops: number, direct: boolean, round_trip_ms: number,
 *   loss_in_percent: number, loss_out_percent: number, freezes: number, frozen_s: number } | null} now
 * @property {{ time: string, seconds: number, verdict: string }[]} troubles the latest first
 */

/**
 * All that the room knows of the call.
 * @typedef {object} View
 * @property {number} version
 * @property {string} name
 * @property {string} invite
 * @property {string} link in lanternhall-meet, once a server has said where its page is
 * @property {string} moderator_link empty unless the user is one
 * @property {boolean} needs_reopening the server has lost the meeting
 * @property {string[]} reopening_waits_for absent members who may hold later events
 * @property {string} state
 * @property {string} why
 * @property {string} notice `why`, as one plain sentence
 * @property {boolean} reaches_nobody because no connection gets through
 * @property {boolean} ended
 * @property {boolean} closed by a moderator, for all
 * @property {Record<string, SavedFile[]>} [files] all that could be saved, once the room has ended
 * @property {boolean} has_earlier_minutes
 * @property {boolean} name_refused that is why it has ended
 * @property {string} host
 * @property {Meeting} meeting
 * @property {Record<"chat" | "share" | "speak" | "record" | "keep_order" | "chair" | "keep_door" | "govern", boolean>} may
 * @property {{ number: number, name: string, reaction: string }[]} reactions the last few
 * @property {{ name: string, text: string }[]} captions
 * @property {boolean} records the user wants to, and the call has not refused
 * @property {boolean} poor the connection is
 * @property {Quality | null} quality while the page asks for it
 * @property {Member[]} members
 * @property {string[]} clashes names in the lobby that a member has already
 * @property {string[]} banned
 * @property {string[]} speakers
 * @property {{ name: string, screen: boolean }[]} showing
 * @property {StoppedVideo[]} stopped
 * @property {string[]} pins
 * @property {boolean} microphone
 * @property {boolean} camera
 * @property {boolean} muted
 * @property {number} mutes how often one has switched the devices off
 * @property {number} quietings how often a moderator has switched only the microphone off
 * @property {number} taken the number of the last request that this view reflects
 * @property {Line[]} lines those since the last view
 * @property {number} next_line
 * @property {string[]} waiting the user's messages that the call has not answered yet
 * @property {number} index of the call's last event
 * @property {{ text: string, after: number }[]} doubts an earlier page's unanswered messages, until the log shows their fate
 * @property {Partial<Meeting & { hand: boolean }>} asked what the user's unanswered orders would set
 * @property {{ from: string, text: string }[]} unsaved lines that everyone sees, but that are not stored yet
 * @property {string[]} orders the user's, in words, that the call has not answered yet
 */

/** @typedef {{ do: string, text?: string, [field: string]: unknown }} RoomRequest */
/** @typedef {{ answer: number, error: string, request?: number, files?: SavedFile[] }} Answer */

/**
 * What is known before the user joins.
 * @typedef {Pick<View, "name" | "microphone" | "camera" | "muted" | "mutes" | "quietings">} Preview
 */

/**
 * What this browser keeps of the link's meeting.
 * @typedef {object} Visits
 * @property {string} [fault] of the link
 * @property {boolean} [moderators_link]
 * @property {{ name: string, moderator: boolean, meetings: { number: number, began_ms: number, set_aside: boolean }[] }[]} [members]
 */

/**
 * What the user of each name chose for a device, where the room may think otherwise. One that hangs never learns of
 * an "off", and a device that is "wanted" but has not started is off to the room.
 * @typedef {object} SwitchNotes
 * @property {(name: string, device: Device, note: "off" | "wanted") => boolean} has
 * @property {(name: string, device: Device, note: "off" | "wanted" | "") => void} set
 */

/**
 * @typedef {object} Visit
 * @property {string} name
 * @property {(ids: { call: string, device: string }) => string | Promise<string>} [grant] gets one for that call and device
 * @property {string} [token] the operator's, where a server starts calls only with it
 * @property {boolean} [isSomeoneElse] than the member of this browser whom a moderator removed
 */

/**
 * Where the member runs: in the page's own Worker, or in lanternhall-meet.
 * @typedef {object} Room
 * @property {() => Promise<Preview>} preview tells the call nothing
 * @property {() => Promise<void> | undefined} [loaded] resolves once it has no more to download
 * @property {(grant: Visit["grant"]) => Promise<Visits>} [visits]
 * @property {(number: number) => Promise<SavedFile[]>} [keptMinutes] of one of those visits' meetings
 * @property {(visit: Visit) => Promise<MessagePort | string>} join gives the way to the member for sound and picture
 * @property {(onOverdue: (notice: string) => void) => Promise<View>} nextView
 * @property {(message: string) => Promise<Answer>} send
 * @property {() => void} close
 */

export {};
