const MARK = Symbol("mark");

/**
 * What an application gets in place of an object that has state. Frameworks proxy or copy all that they can reach, and
 * the client compares its own objects by identity. A handle reaches its target only through closures, which no
 * framework wraps. So any proxy or copy of it acts on the target itself.
 *
 * It has the methods and getters of the target's class, and the fields that are named.
 */
export function handleFor<T extends object>(target: T, fields: readonly (keyof T)[] = []): T {
  const prototype = Object.getPrototypeOf(target);
  const members = Object.create(prototype, { [MARK]: { value: markOf(target) } });
  for (const [name, member] of Object.entries(Object.getOwnPropertyDescriptors(prototype))) {
    if (name === "constructor") continue;
    const bound = member.get
      ? { get: () => Reflect.get(target, name) }
      : { value: (...args: unknown[]) => prototype[name].apply(target, args) };
    Object.defineProperty(members, name, { ...member, ...bound });
  }
  const handle = Object.create(members);
  for (const name of fields) {
    Object.defineProperty(handle, name, { get: () => target[name], enumerable: true, configurable: true });
  }
  return handle;
}

/** What stands for an application's object in a set. It is the same through any proxy, and for any copy of a handle. */
export function markOf(object: object): object {
  // A function, since no proxy wraps one. A frozen object takes no mark, and frameworks leave it alone.
  if (!(MARK in object)) Reflect.defineProperty(object, MARK, { value: () => {} });
  return Reflect.get(object, MARK) ?? object;
}
