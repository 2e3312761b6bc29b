import type { Grant } from "./grant.js";

const MOST = 3;

/** The backend's grants before its latest, which no bridge has turned down. The last accepted one stays, whatever follows it. */
export class StandIns {
  /** From when a bridge refuses a renewal until one accepts a renewal. */
  needed = false;
  private earlier: Grant[] = [];

  replace(last: Grant | undefined, next: Grant): void {
    const kept = [...this.earlier, ...(last ? [last] : [])].filter(
      ({ verdict, token }) => verdict !== "void" && token !== next.token,
    );
    if (kept.length > MOST) kept.splice(kept.slice(1).some(({ verdict }) => verdict === "accepted") ? 0 : 1, 1);
    this.earlier = kept;
  }

  tagged(tag: string): Grant | undefined {
    return this.earlier.find(({ token }) => token.endsWith(tag));
  }

  clear(): void {
    [this.earlier, this.needed] = [[], false];
  }

  /** Those that a Hello shows, if it has this many bytes left. */
  within(room: number, seemsOver: (grant: Grant) => boolean): Grant[] {
    const shown: Grant[] = [];
    let left = this.needed ? room : 0;
    for (const grant of this.earlier) {
      if (grant.verdict === "void" || seemsOver(grant) || grant.token.length > left) continue;
      shown.push(grant);
      left -= grant.token.length;
    }
    return shown;
  }
}
