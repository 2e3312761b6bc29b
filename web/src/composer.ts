import type { Client } from "@shardline/client";
import { find, onSubmit } from "./dom.js";
import { recall, remember } from "./memory.js";
import { notify } from "./notice.js";

const draftOf = (channel: string) => recall(`draft ${channel}`, String, "sessionStorage") ?? "";
const keepDraft = (channel: string, text: string) => remember(`draft ${channel}`, text, "sessionStorage");

/** The text box. Each channel has its own draft, which lasts as long as the tab. */
export class Composer {
  private readonly input = find<HTMLTextAreaElement>("#composer textarea");
  private channel?: string;

  constructor(private readonly client: Client) {
    onSubmit("#composer", () => this.send());
    this.input.addEventListener("input", () => this.channel && keepDraft(this.channel, this.input.value));
    this.input.addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      this.send();
    });
  }

  open(channel: string): void {
    if (channel !== this.channel) this.input.value = draftOf(channel);
    this.channel = channel;
    this.input.placeholder = `Message #${channel}`;
    this.input.focus();
  }

  private send(): void {
    const { channel, input } = this;
    const text = input.value;
    if (!channel || text.trim() === "") return;
    this.setDraft(channel, "");
    notify(undefined);
    find("#scroller").scrollTop = 0;
    this.client.send(channel, text).catch((error) => {
      const since = channel === this.channel ? input.value : draftOf(channel);
      this.setDraft(channel, since === "" ? text : `${text}\n${since}`);
      notify(error);
    });
  }

  private setDraft(channel: string, text: string): void {
    keepDraft(channel, text);
    if (channel === this.channel) this.input.value = text;
  }
}
