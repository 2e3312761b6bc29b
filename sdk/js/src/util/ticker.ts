/**
 * Calls `tick` every `periodMs`, or every second in a hidden tab. Returns the function that stops it.
 *
 * Chromium runs a hidden tab's timers only once a minute if each was set by the one before, as an interval's
 * are. That would leave a frozen bridge unnoticed. So in a hidden tab a message sets each timer.
 */
export function startTicker(tick: () => void, periodMs: number): () => void {
  const interval = setInterval(tick, periodMs);
  const { document } = globalThis as { document?: Document };
  if (!document) return () => clearInterval(interval);
  const { port1, port2 } = new MessageChannel();
  let timer: ReturnType<typeof setTimeout> | undefined;
  const arm = () => {
    clearTimeout(timer);
    if (!document.hidden) return;
    timer = setTimeout(() => {
      port2.postMessage(null);
      tick();
    }, periodMs);
  };
  port1.onmessage = arm;
  document.addEventListener("visibilitychange", arm);
  port2.postMessage(null);
  return () => {
    clearInterval(interval);
    clearTimeout(timer);
    document.removeEventListener("visibilitychange", arm);
    port1.onmessage = null;
    port1.close();
  };
}
