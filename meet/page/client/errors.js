// The ways in which a request fails, and in which a page loses its member or gets none.

/** The request has not taken effect, and never will. */
export class Refused extends Error {}

/** The request was sent, and this member cannot learn whether it took effect. */
export class Unknown extends Error {}

/** Another tab has taken over. */
export class Replaced extends Error {}

/** The member has stopped. */
export class Gone extends Error {}

/** A moderator removed this browser's member, whose name is the `cause`. */
export class Removed extends Error {}

/** @param {unknown} error */
export const isLoss = (error) => error instanceof Replaced || error instanceof Gone;

/** @param {unknown} error */
export const messageOf = (error) => (error instanceof Error ? error.message : String(error));
