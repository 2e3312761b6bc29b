import { echo } from "../../echo.js";

export default defineEventHandler(async (event) => echo(await readBody(event)));
