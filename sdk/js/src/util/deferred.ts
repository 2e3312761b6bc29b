/** A promise that is settled from outside, and that nobody has to wait for. */
export class Deferred<T> {
  resolve!: (value: T) => void;
  reject!: (error: Error) => void;
  readonly promise = new Promise<T>((resolve, reject) => {
    this.resolve = resolve;
    this.reject = reject;
  });

  constructor() {
    this.promise.catch(() => {});
  }

  /** Waits for it, but no longer than this. */
  async within(ms: number): Promise<void> {
    const late = new Deferred<void>();
    const timer = setTimeout(late.resolve, ms);
    await Promise.race([this.promise, late.promise]).finally(() => clearTimeout(timer));
  }
}
