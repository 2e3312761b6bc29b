// The page works without what it keeps here, so a place that is full, barred or damaged stops nothing.

type Place = "localStorage" | "sessionStorage";

export function recall<T>(key: string, parse: (text: string) => T, place: Place = "localStorage"): T | undefined {
  try {
    const text = window[place].getItem(key);
    return text === null ? undefined : parse(text);
  } catch {
    return undefined;
  }
}

/** Returns whether it was stored. */
export function remember(key: string, text: string, place: Place = "localStorage"): boolean {
  try {
    window[place].setItem(key, text);
    return true;
  } catch {
    // The next change tries again.
    return false;
  }
}

export function forget(key: string): void {
  try {
    localStorage.removeItem(key);
  } catch {
    // A place that is barred has nothing to remove.
  }
}

/** The entries whose keys begin with the prefix, by the rest of the key. */
export function recallAll(prefix: string): [string, string][] {
  try {
    const entries: [string, string][] = Object.entries(localStorage);
    return entries.filter(([key]) => key.startsWith(prefix)).map(([key, text]) => [key.slice(prefix.length), text]);
  } catch {
    return [];
  }
}
