import { ShardlineError } from "../errors.js";
import type { Post, Receipt } from "../sending/post.js";
import { Deferred } from "../util/deferred.js";
import type { PostNews } from "./pack.js";

const MIRROR = Symbol("mirror");

interface Mirror {
  readonly post: Post;
  readonly outcome: Deferred<Receipt>;
  fields: PostNews["fields"];
}

export const isSettled = ({ state }: Pick<Post, "state">) => state === "saved" || state === "failed";

/** The post behind a framework's proxy or copy of it. */
export const original = (post: Post): Post => (post as { [MIRROR]?: () => Post })?.[MIRROR]?.() ?? post;

/** A tab's copies of the host's unsettled posts. Each stays the same object from host to host. */
export class TabPosts {
  private readonly mirrors = new Map<string, Mirror>();

  get unsettled(): Post[] {
    return [...this.mirrors.values()].map(({ post }) => post);
  }

  take({ name, fields, receipt }: PostNews): Post {
    const mirror = this.mirrors.get(name) ?? mirrorOf(fields);
    mirror.fields = fields;
    if (isSettled(fields)) this.mirrors.delete(name);
    else this.mirrors.set(name, mirror);
    if (receipt) mirror.outcome.resolve(receipt);
    else if (fields.state === "failed") mirror.outcome.reject(fields.error as Error);
    return mirror.post;
  }

  /** Fails the posts that a new host does not have, and returns them. The last host settled them, and died before it told how. */
  dropAllBut(outbox: readonly Post[]): Post[] {
    const error = new ShardlineError(
      "unavailable",
      "the tab that was sending the post ended before it told the outcome",
    );
    const kept = new Set(outbox);
    return [...this.mirrors]
      .filter(([, { post }]) => !kept.has(post))
      .map(([name, { fields }]) =>
        this.take({ name, fields: { ...fields, state: "failed", error, maybeSaved: true } }),
      );
  }

  close(error: Error): void {
    for (const { outcome } of this.mirrors.values()) outcome.reject(error);
  }
}

function mirrorOf(fields: PostNews["fields"]): Mirror {
  const outcome = new Deferred<Receipt>();
  const post = { saved: outcome.promise, [MIRROR]: () => post } as unknown as Post;
  const mirror = { post, outcome, fields };
  for (const name of Object.keys(fields)) {
    Object.defineProperty(post, name, {
      get: () => Reflect.get(mirror.fields, name),
      enumerable: true,
      configurable: true,
    });
  }
  return mirror;
}
