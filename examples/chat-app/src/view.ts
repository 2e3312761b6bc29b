/** Your user interface. */
export interface View {
  redraw(): void;
  showError(error: unknown): void;
}

const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

export const textOf = (bytes: Uint8Array): string => decoder.decode(bytes);
