// The ways in which a request fails, and in which a page loses its member or gets none.
// Each states its name, because a bundler shortens the names of classes.

/** The request has not taken effect, and never will. */
export class Refused extends Error {
  name = "Refused";
}

/** The request was sent, and this member cannot learn whether it took effect. */
export class Unknown extends Error {
  name = "Unknown";
}

/** Another tab has taken over. */
export class Replaced extends Error {
  name = "Replaced";
}

/** The member has stopped. */
export class Gone extends Error {
  name = "Gone";
}

/** A moderator removed this browser's member, whose name is the `cause`. */
export class Removed extends Error {
  name = "Removed";
}

/** @param {unknown} error */
export const isLoss = (error) => error instanceof Replaced || error instanceof Gone;

/** @param {unknown} error */
export const messageOf = (error) => (error instanceof Error ? error.message : String(error));
