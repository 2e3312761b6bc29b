// As React Native's own configuration resolves and loads modules.
module.exports = {
  resolver: {
    resolverMainFields: ["react-native", "browser", "main"],
    unstable_conditionNames: ["react-native"],
    useWatchman: false,
  },
  transformer: { getTransformOptions: async () => ({ transform: { inlineRequires: true } }) },
  cacheStores: [],
};
