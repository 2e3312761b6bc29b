import type { Client, Head } from "@shardline/client";
import { LiveState, type Subject } from "./live-state.js";
import { EDIT } from "./notes.js";
import { textOf, type View } from "./view.js";

/** All of a device's tabs share its 200 followers. */
const MOST_FOLLOWED = 10;
const REREAD_MS = 60_000;
const FILTER = { prefix: EDIT, author: true };

interface Line {
  head: Head;
  readonly edits: LiveState;
}

/** Nothing tells the seq of a post that a deletion has come after. */
const subjectsOf = ({ id, seq, preview }: Head): Subject[] =>
  preview ? [{ id: preview.id, seq: id === preview.id ? seq : 0 }] : [];

/**
 * The text of each channel's newest post. A watch gives it as it was first written, so this looks for an edit, in the
 * channels that are drawn. It follows those with the newest posts, and reads the others again each minute.
 */
export class Previews {
  private readonly lines = new Map<string, Line>();
  private followed: Line[] = [];
  private isRanked = true;
  private readonly timer = setInterval(() => {
    for (const line of this.lines.values()) if (!this.followed.includes(line)) line.edits.pause();
    this.view.redraw();
  }, REREAD_MS);

  constructor(
    private readonly client: Client,
    private readonly view: View,
  ) {}

  take(head: Head): void {
    const { channel } = head;
    const line: Line = this.lines.get(channel) ?? {
      head,
      edits: new LiveState(this.client, channel, FILTER, this.view, () => subjectsOf(line.head)),
    };
    line.head = head;
    this.lines.set(channel, line);
    this.isRanked = false;
  }

  /** It has no text until it knows whether the post has been edited. */
  of(channel: string): { user: string; text?: string } | undefined {
    const line = this.lines.get(channel);
    if (!line?.head.preview) return undefined;
    if (!this.isRanked) this.rank();
    line.edits.refresh(this.followed.includes(line) ? "follow" : "read");
    const { id, user, payload } = line.head.preview;
    if (!subjectsOf(line.head).every((subject) => line.edits.knows(subject))) return { user };
    return { user, text: line.edits.text(EDIT, { about: id, user }) ?? textOf(payload) };
  }

  remove(channel: string): void {
    this.lines.get(channel)?.edits.close();
    this.lines.delete(channel);
    this.isRanked = false;
  }

  close(): void {
    clearInterval(this.timer);
    for (const channel of this.lines.keys()) this.remove(channel);
  }

  private rank(): void {
    const timeOf = ({ head }: Line) => head.preview?.time ?? 0;
    const newest = [...this.lines.values()].sort((a, b) => timeOf(b) - timeOf(a)).slice(0, MOST_FOLLOWED);
    for (const line of [...newest, ...this.followed]) {
      if (newest.includes(line) !== this.followed.includes(line)) line.edits.pause();
    }
    [this.followed, this.isRanked] = [newest, true];
  }
}
