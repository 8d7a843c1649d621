// What a member's entry in the view means.

/** @import { Member, View } from "./types.js" */

/**
 * A member that only relays is on the list, but has no tile.
 * @param {View} view
 */
export const peopleIn = (view) => view.members.filter((member) => !member.relay_only);

/**
 * Why nothing at all comes from it, if that is so.
 * @param {Member} member
 */
export const absenceOf = (member) => (member.silent ? "not answering" : member.away ? "away" : "");
