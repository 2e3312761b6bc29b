const before = process.env.WS_NO_BUFFER_UTIL;
process.env.WS_NO_BUFFER_UTIL = "1";

/** Until this is called, `ws` loads without its optional addon. */
export function restoreEnvironment(): void {
  if (before === undefined) delete process.env.WS_NO_BUFFER_UTIL;
  else process.env.WS_NO_BUFFER_UTIL = before;
}
