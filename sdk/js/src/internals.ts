import type { Grants } from "./access/grants.js";
import type { Writer } from "./device/writer.js";
import type { Readers } from "./reading/readers.js";
import type { Outbox } from "./sending/outbox.js";

/** The parts of a client that the tab which shares it needs. */
export interface Internals {
  readonly readers: Readers;
  readonly writer: Writer;
  readonly outbox: Outbox;
  readonly grants: Grants;
  networkMs(): number;
}

/** By a client's mark. */
export const internalsOf = new WeakMap<object, Internals>();
