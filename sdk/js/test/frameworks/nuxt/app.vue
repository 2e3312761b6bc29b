<script setup>
import { echo } from "./echo.js";

onMounted(() => Object.assign(window, { echo }));
</script>

<template><p>Ready</p></template>
