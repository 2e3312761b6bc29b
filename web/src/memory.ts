// What the page keeps in localStorage is a convenience, so one that is full, barred or damaged stops nothing.

export function recall<T>(key: string, parse: (text: string) => T): T | undefined {
  try {
    const text = localStorage.getItem(key);
    return text === null ? undefined : parse(text);
  } catch {
    return undefined;
  }
}

export function remember(key: string, text: string): void {
  try {
    localStorage.setItem(key, text);
  } catch {
    // The next change tries again.
  }
}
