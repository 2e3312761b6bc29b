import { seeded } from "../test/support/talk.js";

const LETTERS = "eeeeeeeeeeeetttttttttaaaaaaaaoooooooiiiiiiinnnnnnnsssssshhhhhhrrrrrrddddllllcccuuummwwffggyyppbvk";

/** Returns a source of made-up posts in JSON, of about 1 KB. Their words are as uneven as a language's, and as many. */
export function chatter(seed: number): () => string {
  const random = seeded(seed);
  const below = (limit: number) => Math.floor(random() * limit);
  const drawn = (length: number, from: string) => Array.from({ length }, () => from[below(from.length)]).join("");
  const words = Array.from({ length: 20_000 }, (_, rank) => drawn(1 + Math.log2(rank + 2) / 2 + below(3), LETTERS));
  const word = () => words[Math.floor(words.length ** random()) - 1];
  const authors = Array.from({ length: 300 }, () => ({ name: `${word()} ${word()}`, id: drawn(16, "0123456789") }));
  return () =>
    JSON.stringify({
      text: Array.from({ length: 20 + below(240) }, word).join(" "),
      type: "message",
      author: authors[Math.floor(authors.length ** random()) - 1],
      clientId: drawn(32, "0123456789abcdef"),
      mentions: [],
      attachments: [],
    });
}
