// The package's entry under React Native.
import "./platform/text-decoder.js";

export * from "./index.js";
