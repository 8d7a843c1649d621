// What a member's entry in the view means.

/** @import { Member, View } from "./types.js" */

/** @param {View} view */
export const ownOf = (view) => view.members.find(({ name }) => name === view.name);

/**
 * Why nothing at all comes from it, if that is so.
 * @param {Member} member
 */
export const absenceOf = (member) => (member.silent ? "not answering" : member.away ? "away" : "");
