// The durations from which the other waits of a failover derive. internal/proto/timing explains them.

/** How late a word that is due may be, besides its round trip. */
export const GRACE_MS = 300;
/** The most that a loaded bridge adds to the time between two beats. */
export const SLACK_MS = 1200;
/** The longest that a client bears with a bridge that says nothing, unless it has itself asked for rarer beats. */
export const SILENCE_MS = 3500;
/** Longer than an election. From then on the home of a request or a post counts as a subscribed channel's does. */
export const LATE_MS = 1400;
