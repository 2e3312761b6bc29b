import { ShardlineError } from "../errors.js";
import type { Ack } from "../gen/wire_pb.js";
import type { Outgoing } from "../protocol/frames.js";
import type { PublicKey } from "../protocol/public-key.js";
import { receiptStatement } from "../protocol/statements.js";

/** On a link without TLS anyone on the path could say that a post is saved, so its bridge must sign that. */
export class Receipts {
  private readonly awaited = new Map<
    bigint,
    { signature: Uint8Array; epoch: number; later: Parameters<typeof receiptStatement>[3] }
  >();

  constructor(private readonly link: { readonly target: { readonly url: string; readonly key?: PublicKey } }) {}

  /** Returns the frame to send in place of one. */
  ask(frame: Outgoing): Outgoing {
    if (frame.case !== "send") return frame;
    const { attempt = 0n, signature = new Uint8Array(), epoch = 0, order } = frame.value;
    this.awaited.set(attempt, { signature, epoch, later: order?.later });
    return { case: "send", value: { ...frame.value, wantsReceipt: true } };
  }

  /** Whether an ack counts. An attempt's second answer does not. It rejects if a receipt is not the bridge's. */
  async admit(ack: Ack): Promise<boolean> {
    if (ack.held) return true;
    const send = this.awaited.get(ack.attempt);
    this.awaited.delete(ack.attempt);
    if (!send || ack.problem) return send !== undefined;
    const { key, url } = this.link.target;
    if (await key?.verify(receiptStatement(send.signature, send.epoch, ack, send.later), ack.signature)) return true;
    throw new ShardlineError(
      "unavailable",
      `a receipt from ${url} is forged, or that bridge needs an upgrade to sign it`,
    );
  }
}
