/** Your user interface. */
export interface View {
  redraw(): void;
  showError(error: unknown): void;
}

export const textOf = (bytes: Uint8Array): string => new TextDecoder().decode(bytes);
