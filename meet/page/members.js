// What a member's entry in the view means.

import { t } from "./words.js";

/** @import { Member } from "./types.js" */

/**
 * Why nothing at all comes from it, if that is so.
 * @param {Member} member
 */
export const absenceOf = (member) => (member.silent ? t`not answering` : member.away ? t`away` : "");
