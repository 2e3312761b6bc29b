// The Hermes on npm is older than React Native's, and takes what the default profile makes.
module.exports = { presets: ["module:@react-native/babel-preset"] };
