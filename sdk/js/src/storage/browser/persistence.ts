/** Asks the browser not to evict the site's data when it is short of room. A worker can only learn what a page was told. */
export async function askToPersist(): Promise<boolean> {
  try {
    return await (navigator.storage.persist?.() ?? navigator.storage.persisted());
  } catch {
    return false;
  }
}
