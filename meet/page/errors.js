// The ways in which a page loses its room, or gets none.

/** Another tab has taken over. */
export class Replaced extends Error {}

/** The room has stopped. */
export class Gone extends Error {}

/** A moderator removed this browser's member, whose name is the `cause`. */
export class Removed extends Error {}

/** @param {unknown} error */
export const isLoss = (error) => error instanceof Replaced || error instanceof Gone;

/** @param {unknown} error */
export const messageOf = (error) => (error instanceof Error ? error.message : String(error));
