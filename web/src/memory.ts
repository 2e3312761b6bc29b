// What the page keeps here is a convenience, so a place that is full, barred or damaged stops nothing.

type Place = "localStorage" | "sessionStorage";

export function recall<T>(key: string, parse: (text: string) => T, place: Place = "localStorage"): T | undefined {
  try {
    const text = window[place].getItem(key);
    return text === null ? undefined : parse(text);
  } catch {
    return undefined;
  }
}

export function remember(key: string, text: string, place: Place = "localStorage"): void {
  try {
    window[place].setItem(key, text);
  } catch {
    // The next change tries again.
  }
}
