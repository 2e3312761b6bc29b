/** Where some bytes lie. */
export interface Spot {
  readonly log: number;
  readonly at: number;
  readonly length: number;
  readonly crc: number;
}

/** A key's value, or a page of the `KeyTree` under its first key. */
export interface Item extends Spot {
  readonly key: string;
  /** Set for a page: the weight of the values below it, and the oldest log that holds one. No page below it is older. */
  readonly below?: { readonly weight: number; readonly oldest: number };
}

/** Items in the order of their keys: all values, or all pages. */
export type Page = readonly Item[];
