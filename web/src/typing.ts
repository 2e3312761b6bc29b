import type { Client } from "@shardline/client";
import { Typing } from "../../examples/chat-app/src/typing.js";
import { find, html } from "./dom.js";

const MOST_NAMED = 3;

/** Says that this user is typing in the open channel, and shows who else is. */
export class TypingLine {
  private typing?: Typing;

  constructor(
    private readonly client: Client,
    private readonly user: string,
  ) {}

  open(channel: string): void {
    this.typing?.close();
    this.typing = new Typing(this.client, channel, { redraw: () => this.draw(), showError() {} });
    this.draw();
  }

  typed(text: string): void {
    if (text === "") this.typing?.stop();
    else this.typing?.keyPressed();
  }

  private draw(): void {
    const names = this.typing?.users.filter((name) => name !== this.user) ?? [];
    const named = names.flatMap((name, i) => [
      i === 0 ? "" : i < names.length - 1 ? ", " : " and ",
      html("bdi", {}, name),
    ]);
    const verb = ["", " is typing…"][names.length] ?? " are typing…";
    find("#typing").replaceChildren(...(names.length > MOST_NAMED ? ["Several people"] : named), verb);
  }
}
