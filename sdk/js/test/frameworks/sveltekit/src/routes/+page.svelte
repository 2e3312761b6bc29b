<script>
import { onMount } from "svelte";
import { echo } from "../../echo.js";

onMount(() => void Object.assign(window, { echo }));
</script>

<p>Ready</p>
