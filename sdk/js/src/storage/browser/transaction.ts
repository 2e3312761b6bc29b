// While a page shows a dialog or makes a synchronous request, Firefox goes on with its transactions but holds its promises
// back. So a request that depends on another's result must be made in that one's event, or the transaction ends without it.

/** Runs a step once a request has succeeded, and with it all that were made before. */
export type After = (request: IDBRequest, step: () => void) => void;

export type Part = (store: IDBObjectStore, after: After) => void;

/** Resolves when all the parts have committed. A step that throws aborts them, as a request that fails does. */
export function complete(store: IDBObjectStore, ...parts: Part[]): Promise<void> {
  const { transaction } = store;
  return new Promise((resolve, reject) => {
    let cause: unknown;
    const run = (step: () => void) => {
      try {
        if (!cause) step();
      } catch (error) {
        cause = error;
        reject(error);
        abort(transaction);
      }
    };
    transaction.addEventListener("complete", () => resolve());
    transaction.addEventListener("abort", () => reject(transaction.error ?? new DOMException("aborted", "AbortError")));
    // A connection that the browser closes may fail its requests, and never abort.
    transaction.addEventListener("error", ({ target }) => reject((target as IDBRequest).error));
    const after: After = (request, step) => request.addEventListener("success", () => run(step));
    for (const part of parts) run(() => part(store, after));
  });
}

function abort(transaction: IDBTransaction): void {
  try {
    transaction.abort();
  } catch {
    // It has aborted by itself.
  }
}
