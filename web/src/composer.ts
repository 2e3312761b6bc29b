import type { Client } from "@shardline/client";
import { recall, remember } from "../../examples/chat-app/src/memory.js";
import type { Unsent } from "../../examples/chat-app/src/unsent.js";
import { find, onSubmit } from "./dom.js";
import { notify } from "./notice.js";
import { TypingLine } from "./typing.js";

/** The text box. Each user and channel has its own draft, which lasts as long as the tab. */
export class Composer {
  private readonly input = find<HTMLTextAreaElement>("#composer textarea");
  private readonly typing: TypingLine;
  private channel?: string;

  constructor(
    client: Client,
    private readonly user: string,
    private readonly unsent: Unsent,
  ) {
    this.typing = new TypingLine(client, user);
    this.input.addEventListener("input", () => this.typing.typed(this.input.value));
    onSubmit("#composer", () => this.send());
    this.input.addEventListener("input", () => this.channel && this.keepDraft(this.channel, this.input.value));
    this.input.addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      this.send();
    });
  }

  open(channel: string): void {
    if (channel !== this.channel) {
      this.input.value = this.draftOf(channel);
      this.typing.open(channel);
    }
    this.channel = channel;
    this.input.placeholder = `Message #${channel}`;
    this.input.focus();
  }

  private send(): void {
    const { channel, input } = this;
    const text = input.value;
    if (!channel || text.trim() === "") return;
    this.setDraft(channel, "");
    this.typing.typed("");
    notify(undefined);
    find("#scroller").scrollTop = 0;
    this.unsent.send(channel, text).catch((error) => {
      const since = channel === this.channel ? input.value : this.draftOf(channel);
      this.setDraft(channel, since === "" ? text : `${text}\n${since}`);
      notify(error);
    });
  }

  private setDraft(channel: string, text: string): void {
    this.keepDraft(channel, text);
    if (channel === this.channel) this.input.value = text;
  }

  private draftOf(channel: string): string {
    return recall(this.draftKey(channel), String, "sessionStorage") ?? "";
  }

  private keepDraft(channel: string, text: string): void {
    remember(this.draftKey(channel), text, "sessionStorage");
  }

  private draftKey(channel: string): string {
    return `draft ${JSON.stringify([this.user, channel])}`;
  }
}
