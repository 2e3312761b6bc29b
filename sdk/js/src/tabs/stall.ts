/** The events that show that a channel's shard answers. */
const ANSWERS = ["messages", "caught-up", "reset", "expired", "gap", "head"];

/** Whether a tab has been told that a channel is stalled. A new host does not know, so the tab ends the stall itself. */
export class Stall {
  private told = false;

  /** Passes an event on, so that "stalled" and "resumed" take turns. */
  async pass<Event extends { kind: string }>(event: Event, resumed: Event, handler: (event: Event) => unknown) {
    if (this.told && event.kind === "stalled") return;
    if (this.told && ANSWERS.includes(event.kind)) await this.pass(resumed, resumed, handler);
    if (event.kind === "stalled" || event.kind === "resumed") this.told = event.kind === "stalled";
    await handler(event);
  }
}
