// What a member's entry in the view means.

/** @import { Member } from "./types.js" */

/**
 * Why nothing at all comes from it, if that is so.
 * @param {Member} member
 */
export const absenceOf = (member) => (member.silent ? "not answering" : member.away ? "away" : "");
