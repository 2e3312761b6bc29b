// React Native has no TextDecoder, and the client's libraries make theirs as they load.
import "@kayahr/text-encoding/encodings/utf-8";
import { TextDecoder } from "@kayahr/text-encoding/no-encodings";

globalThis.TextDecoder ??= TextDecoder;
