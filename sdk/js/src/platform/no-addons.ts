// `ws` looks for an optional native helper as it loads. Server bundlers put an empty module in its place, and every
// larger frame then throws. So this comes before `ws`.
process.env.WS_NO_BUFFER_UTIL ??= "1";
