/** Your user interface. */
export interface View {
  redraw(): void;
  showError(error: unknown): void;
}

/** How long to wait before following again what has ended, since the user may be let back in. */
export const REOPEN_MS = 5000;

const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

export const textOf = (bytes: Uint8Array): string => decoder.decode(bytes);
